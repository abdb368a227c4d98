# LA9: CDS Hooks gave another member's cards during a split

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Also reported as HA1. A patient with a critical card got none.

**Cause.** The id was resolved in one snapshot and the cards read in a later one.

**Fix.** The call gets 412 if the member's identity version differs between them.

**Test.** `PatientResolverTest`.
