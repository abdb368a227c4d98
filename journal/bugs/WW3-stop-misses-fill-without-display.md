# WW3: "Stopped" after a refill without a display leaves the clinician's own "Taking" (open)

**Who found it:** a model tester, in Chromium, as a further case of [NW7](NW7-stop-misses-earlier-package-code.md).

**How it showed:** Two warfarin fills had different NDCs and no display. After "Taking", the refill and "Stopped", the "Taking" under the first NDC still counted.

**Cause:** `listAnswerSubjects` finds the earlier answers by the fill's display.

**Why it is open:** No fix was built. Without a display, an answer has only the ingredient's name, so matching by it could end the "Taking" of another strength or route. Untried: comparing the RxCUIs of `otherCodings`.

**Test:** `findings.test.ts`, expected to fail.
