# FEED15: The offset +0000 of MSH-7 was ignored

**Who found it:** a model tester.

**How it showed:** Results and the watermark of a source in Chicago that sends UTC were six hours late.

**Cause:** The reader ignores that offset on purpose, because interface engines stamp MSH-7 in UTC and leave the other times local.

**Fix:** In part. The whole message is in UTC if a past event would follow it by more than 90 minutes in the source's zone, and not in UTC. A `ZWM` takes the earlier reading. A tolerance of 30 minutes misread a source whose zone is an hour off. Always applying the offset would shift every time of the feeds that the exception is for.

**Test:** `UtcMessageTest`.

**Open:** A message whose times are all some hours old, or from a source east of UTC, is still read in the source's zone.

**Cost:** Where an engine stamps MSH-7 west of UTC, a `ZWM` without an offset is some hours early.
