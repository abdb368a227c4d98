# YF1: One sender's messages were read in two time zones

**Who found it:** a model tester, in the second fix of [FEED15](FEED15-zero-offset-is-ignored.md).

**How it showed:** A source in Chicago sent MSH-7 in UTC and its other times without an offset. With local times, a correction to a potassium of 6.8 that was sent two hours after its OBR-22 was dropped,
and a draw that was reported after two hours sorted before an earlier one. With times in UTC, a draw that was reported after five hours sorted after a later one. The member read as clear, without an item.

**Cause:** `UtcHeaders` chooses the zone for each message, by the age of its latest event. One sender's times thus differ by the zone's offset. Release 0.4.0 read all of them in the source's zone, which kept their order.

**Status:** Open. One message cannot tell the two kinds of sender apart, so `+0000` should apply like any other offset. That shifts every time of a sender with local times, but keeps their order.
An attempt that deleted `UtcHeaders` failed `TimeZoneChangeTest` after a repeat with the source in UTC. The likely cause is that `MessageContext.hasOwnZone` must then hold for every offset.

**Test:** `UtcMessageTest`, as a known issue.
