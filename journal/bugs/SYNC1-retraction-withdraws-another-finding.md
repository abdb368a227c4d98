# SYNC1, HIST1: A retraction withdrew another finding

**Who found it:** two model testers.

**How it showed:** Retracting "165 kg" withdrew the corrected "165 lb", and retracting "Latex" withdrew "Penicillin" under the same generic code.

**Cause:** A retraction took its author's newest finding with the same type, code, negation and value.

**Fix:** `FindingRetraction` is the only matcher, for syncs and filings. It selects by `recordId`, or else by every stated field. If findings that differ still fit, the verdict is the new conflict `observationInDoubt`, the last 16 are disputed, and the resolution names any of them. The tablet app sends the id of a saved finding, and the Java tablet has `Finding.ofRecorded`. A pending finding is not named by id, because its sequence can be renumbered.

**Cost:** One reason and two optional fields in the API. The tablets of 0.4.0 accept an unknown reason.

**Stored by 0.4.0:** A member's actions reveal a wrong withdrawal, as a retraction whose fields differ from the withdrawn finding's. The upgrade does not repair it.

**Test:** `FindingReviewTest.aRetraction…`, `FindingPropertiesTest` and `findings.test.ts`.
