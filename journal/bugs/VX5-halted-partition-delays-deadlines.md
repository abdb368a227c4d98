# VX5: A halted partition delays the deadlines of unconfirmed tokens

**Who found it.** A model developer, by reading. It was reproduced in process only.

**How it showed.** With partition 0 unreadable, a token in another partition was still valid 8 days after the provider's last acceptance.

**Cause.** `ProviderGrants.endUnconfirmedGrants` scans the partitions in order, and the first failed read ends the scan. `GrantDeadlines` then starts again at partition 0.

**Fix.** None yet. Scan each partition by itself, as `ClinicianChecker` does. A failure of `addMissingGrants` must not prevent the scan either.

**Test.** `OpenAccessIssuesTest#aHaltedPartitionDelaysNoOtherDeadline`, an expected failure.
