# WW2: Two drugs with a placeholder code under RxNorm shared one answer

**Who found it:** a model tester, as a further case of [ZC8](ZC8-answer-applies-to-another-drug.md).

**How it showed:** Two fills had the code `UNK` of the system RxNorm. "Taking" on one retracted "Stopped" on the other.

**Cause:** `hasSameSubject` took every code of RxNorm or NDC for a drug's code, and did not compare the names.

**Fix:** Only a code that starts with a digit counts as one.

**Cost:** None known.

**Test:** `findings.test.ts`, seen failing. The tester's script passes in Chromium.
