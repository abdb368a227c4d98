# VT1: "Stopped" saved nothing after a later order

**Who found it.** A model tester, by reading the fix of TAB10. It was then reproduced in Chromium.

**How it showed.** A nurse tapped "Stopped", and the drug was ordered and filled again within four hours. "Stopped" still showed as pressed, so another tap saved nothing, and "Taking" retracted the true stop.

**Cause.** The buttons showed the visit's last answer, whatever the chart had learned since. In 0.4.0 that needed an older statement to remain in the chart. TAB10's fix also restored the stops that a chart omits, even one that another tablet had retracted.

**Fix.** `findDrugAnswer` decides which answer holds: none does once another source's or clinician's record of the drug has started after it. A stop is restored from the outbox only if the chart has no earlier statement, beside which it would be shown.

**Test.** `forms-browser.test.ts` ("after a stop and a later order"), `findings.test.ts`.
