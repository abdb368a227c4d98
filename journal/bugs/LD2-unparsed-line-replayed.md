# The replay of a line with a syntax error overrode a later version

**Who found it:** a model tester.

**How it showed:** A corrected, undated stop ended the order that a later import had as active, without an item.

**Cause:** A line that is not JSON names no record, so the fix of LC7 had no order of arrival for it, and took it for the latest.

**Fix:** If an item's arrival is not recorded under its resource, any stored version may have followed it. The replay reads that version, and is refused unless a time or a counter orders the two. The same rule covers the items of earlier releases ([LC7](LC7-replay-revives-deleted-result.md)) and a correction that changes the id. It adds two reads to the API, because a source's token cannot read facts.

The rule also refuses an undated version that was in fact the latest, and any version after a retraction. The operator then imports the source's current version. Reading the id from the broken text was rejected, because the id may be the damaged part. Comparing system times was rejected, because a repeat of the stored version leaves no trace.

**Test:** `ReplayOrderTest.aLineWithASyntaxErrorDoesNotEndTheOrderThatFollowedIt`, `anUnrecordedItemDoesNotOverrideAnUnorderedVersion` and `anItemDoesNotOverrideAnUnrecordedOneThatWasReplayedFirst`. `anUnrecordedItemIsReplayedIfNoUnorderedVersionIsStored` guards against refusing too much.
