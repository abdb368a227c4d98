# VX5: A halted partition delays the deadlines of unconfirmed tokens

**Who found it.** A model developer, by reading. It was reproduced in process only.

**How it showed.** With partition 0 unreadable, a token in another partition was still valid 8 days after the provider's last acceptance.

**Cause.** `ProviderGrants.endUnconfirmedGrants` scans the partitions in order, and the first failed read ends the scan. `GrantDeadlines` then starts again at partition 0.

**Fix.** One pass adds a partition's missing grants and ends its overdue ones. A partition that has halted or fails is skipped, and tried again after 10 s.

**Test.** `AccessLifetimeTest#anUnreadablePartitionDelaysNoOtherDeadline`.
