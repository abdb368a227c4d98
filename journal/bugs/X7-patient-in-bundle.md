# X7: A prefetched Bundle was not compared

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A Bundle with a person of another sex and birth date got the member's cards.

**Cause.** Any resource without `birthDate` and `gender` described nobody.

**Fix.** A Bundle's Patient is compared, several different ones get 412, and a type other than Patient, Bundle or OperationOutcome
gets 400.

**Test.** `CdsHooksTest#comparesAPatientThatIsPrefetchedInABundle`.
