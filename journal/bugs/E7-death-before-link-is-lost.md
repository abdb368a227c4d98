# E7: A death reported before the link did not reach the member

**Who found it.** A model tester, on 0.2.0.

**How it showed.** An A03 with a death, then an enrolment: the stay joined the member and the death did not.

**Cause.** The enrolment did not read the source's patient, and its next statement cleared the report.

**Fix.** An enrolment takes the death of each added identifier whose demographics do not contradict the member. It costs one
catalog lookup per added identifier.

**Test.** `DemographicsTest#deathReportedBeforeTheLinkReachesOnlyAMatchingMember`.
