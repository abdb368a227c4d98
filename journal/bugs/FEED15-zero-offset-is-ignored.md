# FEED15: The offset +0000 of MSH-7 was ignored

**Who found it:** a model tester.

**How it showed:** Results and the watermark of a source in Chicago that sends UTC were six hours late.

**Cause:** The reader ignores that offset on purpose, because interface engines stamp MSH-7 in UTC and leave the other times local.

**Open.** Two fixes were undone, because each chose the zone per message and so reordered one sender's results ([YF1](YF1-utc-header-is-read-two-ways.md)). The first kept the source's zone unless an event would then follow its message.
The second took UTC unless the latest event was near MSH-7 only in the source's zone. Always taking UTC keeps the order, but shifts every time of the senders that 0.4.0 read correctly.
One message cannot tell the two kinds of sender apart. A `ZWM` takes the earlier of its two readings, so where an engine stamps MSH-7 west of UTC it is some hours early.

**Not tried:** An item for a source whose events follow their messages in its zone.

**Test:** `UtcMessageTest`, as a known issue.
