# GA1: A prefetched Bundle with an included resource was refused

**Who found it.** A model tester, on the fix of X7.

**How it showed.** The right Patient beside an Organization got 400.

**Cause.** Each entry was checked like the prefetched resource itself.

**Fix.** Entries that are no Patient are skipped.

**Test.** `CdsHooksTest#comparesAPatientThatIsPrefetchedInABundle`.
