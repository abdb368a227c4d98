# The event feed, the worklist and decision counts

**Problem.** A decision was visible only to someone who opened that member, so it did not reach those who must act.

- **Partitions write the index with the change** (`FeedIndexer`), so the feed is as durable as what it reports. That adds
  two or three writes per recommendation version, and one per sync with actions. The effect on capacity is not measured.
- **Webhooks are readers of the feed on the leader,** delivered at least once. They are sequential, which preserves
  order but limits a subscription to one event per round trip.
- **The feed starts at the upgrade.** Earlier history is not indexed.

**Limits.** The worklist's `delivered` inspects the four syncs after a version was issued. Page boundaries can differ for
an `asOf` that is more than 10 minutes old. Its latency on a large population is not measured.

**Checks, one run each.** The npm package `standardwebhooks` verified all 122 deliveries while the leader was killed, and
they matched the feed. HAPI FHIR's validator accepted two Tasks with warnings only, and rejected an invalid control.
The `visits` scenario (a kill, a restart and a wipe) had no violation in 1,963 charts, 884 findings and 16,166 events.
