# Filters, notes and refused tokens misled

**Who found it:** a model tester.

**How it showed:** A filter disagreed with its list, a note vanished, and a revoked token left Retry buttons.

**Cause:** Uncontrolled inputs, and no handling of 401.

**Fix:** Filters follow the route, notes stay in session storage, loaded pages show at once, and 401 opens the sign-in form. The line numbers of two file errors are still wrong.

**Test:** None.
