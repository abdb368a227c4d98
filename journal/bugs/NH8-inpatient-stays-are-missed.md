# NH8: Three forms of an inpatient stay were missed

**Who found it:** a model tester, as a lead; a model repeated it on a cluster.

**How it showed:** A claim of type `INPATIENT` without `subType`, an Encounter of class `inpatient` and one with `IMP` only in `classHistory` gave no stay and no flag.

**Cause:** Only `subType` and ActCode's own codes in `class` were read.

**Fix:** The first two are stays. The third is flagged, unless its class has become observation: its parts have no ids to be records.

**Cost:** None known.

**Test:** `FhirElementsTest#anInpatientTypeOrClassIsAStay` and `aStayThatOnlyTheClassHistoryHasIsFlagged`, seen to fail.
