# A returning clinician's conflict had no reason

**Who found it:** a model tester.

**How it showed:** A critical version had superseded the decision, but the notice did not say so or offer the download.

**Cause:** A handover erased the verdict's reason with its clinical content.

**Fix:** A hidden verdict keeps its reason and the replacement's version number. The changed facts stay erased; the download has the current evidence.

**Test:** `handover-browser.test.ts`, "a returning clinician can download a replacement".
