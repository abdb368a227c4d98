# SYNC1, HIST1: A retraction withdrew another finding

**Who found it:** two model testers.

**How it showed:** Retracting "165 kg" withdrew the corrected "165 lb", and retracting "Latex" withdrew "Penicillin" under the same generic code.

**Cause:** A retraction took its author's newest finding with the same type, code, negation and value.

**Fix:** `FindingRetraction` is the only matcher, for syncs and filings. It selects by `recordId`, or else by every stated field. If findings that differ still fit, the verdict is the new conflict `observationInDoubt`, the last 16 are disputed, and the resolution names any of them. The tablet app sends the id of a saved finding, and the Java tablet has `Finding.ofRecorded`. A pending finding is not named by id, because its sequence can be renumbered.

**Cost:** One reason and two optional fields in the API. The tablets of 0.4.0 accept an unknown reason.

**Stored by 0.4.0:** A member's actions reveal a wrong withdrawal, as a retraction whose fields differ from the withdrawn finding's. `EarlierFindingCheck` replays each chart's applied retractions under the new rule. Where the results differ, it restores the withdrawn finding, disputes both, and opens a review of each. It cannot judge a retraction that fits several findings, or one that a reviewer filed.
That check reads every chart once while the cluster serves, and skips a suspended one.

**Test:** `FindingReviewTest.aRetraction…`, `FindingPropertiesTest`, `FindingsAfterUpgradeTest` and `findings.test.ts`.
