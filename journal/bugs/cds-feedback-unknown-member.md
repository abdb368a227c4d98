# One unknown member refused all CDS feedback of a request

**Who found it:** a model tester, as a lead from the code.

**How it showed:** Feedback on a card whose member a restore had lost got 404, and the other decisions in the request were not saved.

**Cause:** The search for repeats read each member's actions through the check of enrolment.

**Fix:** It reads them without that check. The item is rejected as `unknownPackage`, as a tablet's action is.

**Test:** `CdsHooksTest.feedbackOnAnUnknownMemberDoesNotRefuseTheOtherItems`.
