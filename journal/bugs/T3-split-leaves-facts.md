# Another person's facts stayed after a split (also T10)

**Who found it:** a model tester.

**How it showed:** Recent decisions listed them; a split without facts claimed that evidence had moved.

**Cause:** Notices and verdicts kept their changes, and had one sentence for every split.

**Fix:** The changes are erased and only counted, and the count selects the sentence. The Java tablet erases them from verdicts, and from notices once they are read.

**Test:** `handover-browser.test.ts`.
