# The split form overrode the target's demographics

**Who found it:** a model tester.

**How it showed:** A split-off woman became a copy of the man.

**Cause:** The form always sent `member`.

**Fix:** It does so only if edited, or to pin an existing target, and says what happens to visits.

**Test:** `handover-browser.test.ts`, "a split to a new id leaves the demographics to the ledger", which checks the new member and her nurse's tablet.
