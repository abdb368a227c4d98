# A stale package did not age

**Who found it:** a model tester.

**How it showed:** After 72 hours the banner still blamed only claims.

**Cause:** `staleAt` is the first source's, which had passed.

**Fix:** Such a package flags every rule after 15 minutes without a sync. That is earlier than needed; exact times need each source's lag in the package.

**Test:** `tablet.test.ts`, `PackageViewTest`, `screens-browser.test.ts`.
