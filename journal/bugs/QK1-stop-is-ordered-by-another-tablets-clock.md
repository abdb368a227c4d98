# QK1: "Not taking" on a second tablet missed a "taking" that it had downloaded

**Who found it:** a model tester left it as a lead, and the fixing model repeated it in process.

**How it showed:** A clinician recorded "taking" on one tablet, downloaded it on another and recorded "not taking". If the first clock was fast or the second slow, the drug still counted.

**Cause:** Findings of two devices were ordered by `occurredAt` alone.

**Fix:** That time is bounded by the issue of the finding's package and by its sync. The reverse order, which would leave a drug ended, was already right, because the starts have those bounds.

**Limit:** Two answers that are both recorded before either tablet has the other's have only their clocks. Both tablets correct theirs at each download; [NW8](NW8-offline-clock-change-misdates-findings.md) has the rest.

**Cost:** None known.

**Test:** `FindingReviewTest.anAnswerFollowsThoseOfAnotherTabletThatWereSavedBeforeItsPackage`, of which both cases that end with the stop were seen failing.
