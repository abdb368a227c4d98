# WW3: "Stopped" after a refill without a display left the clinician's own "Taking"

**Who found it:** a model tester, in Chromium, as a further case of [NW7](NW7-stop-misses-earlier-package-code.md).

**How it showed:** Two warfarin fills had different NDCs and no display. After "Taking", the refill and "Stopped", the "Taking" under the first NDC still counted.

**Cause:** `listAnswerSubjects` found the earlier answers by the fill's display.

**Fix:** It compares the name that an answer records, which is the ingredients' name for such a fill. An earlier answer with another RxCUI, or with another `topical` qualifier, stays. Orders without a display still have one answer each.

**Cost:** Fills of two strengths that have neither a display nor an RxCUI are one row with one pair of buttons, and its "Stopped" now ends both.

**Test:** `findings.test.ts`, seen failing.
