# An offline tablet ignored `reassessAt`

**Who found it:** a model tester.

**How it showed:** A package read as clear after a future order had started.

**Cause:** Packages aged only by their feeds.

**Fix:** Both tablets flag the package from that time on, also if no outcome did change.

**Test:** `tablet.test.ts`, `PackageViewTest`.
