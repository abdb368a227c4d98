# Filters, notes and refused tokens misled

**Who found it:** a model tester.

**How it showed:** A filter disagreed with its list, a note vanished, and a revoked token left Retry buttons.

**Cause:** Uncontrolled inputs, and no handling of 401.

**Fix:** Filters follow the route, notes stay in session storage, loaded pages show at once, and 401 opens the sign-in form. A bundle's control character, or quote that is never closed, is reported at its own line; a quote that a later one closes is still reported there.

**Test:** `YamlNodeTest`; `console-browser.test.ts` for Back and the revoked token; `screens-browser.test.ts` for paging.
