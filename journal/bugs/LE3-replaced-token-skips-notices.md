# A sync with a replaced token skipped notices

**Who found it:** a model tester.

**How it showed:** A device was reassigned and assigned back. After a sync with its earlier token, neither tablet ever announced an undermined decision.

**Cause:** That reply names the clinician but omits the notices, and the tablets advanced their cursor.

**Fix:** The cursor advances only with a reply that has a package or a notice, which a replaced token never gets.

**Test:** `RestoredClientTest.aSyncWithAReplacedTokenSkipsNoNotice` and `handover-browser.test.ts`.
