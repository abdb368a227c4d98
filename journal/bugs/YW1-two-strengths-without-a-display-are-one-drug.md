# YW1: Two strengths without a display showed as one drug

**Who found it.** A model tester saw it once; another repeated it in a browser on a real node.

**How it showed.** Orders of warfarin 1 mg and 5 mg had RxNorm codes and no display. The tablet app showed one "Warfarin" with one pair of buttons, and "Stopped" recorded the first code.

**Cause.** `isSameProduct` took two absent displays as equal, and did not read the display of another coding.

**Fix.** It reads that display, and tells orders without any display apart by their codes, which it then shows. The drug table has no product names, so the strength itself stays unknown.
Fills without a display remain one product, because one product has many package codes.

**Test.** `chart.test.ts`, seen failing without the fix.
