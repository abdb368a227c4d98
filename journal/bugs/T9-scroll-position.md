# A tapped visit opened scrolled down

**Who found it:** a model tester.

**How it showed:** An Accept button showed without the name.

**Cause:** The page kept its scroll position.

**Fix:** A selection scrolls to the top of the package.

**Test:** `handover-browser.test.ts`.
