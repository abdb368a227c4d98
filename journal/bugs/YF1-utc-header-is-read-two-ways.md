# YF1: One sender's messages were read in two time zones

**Who found it:** a model tester, in the second fix of [FEED15](FEED15-zero-offset-is-ignored.md).

**How it showed:** A source in Chicago sent MSH-7 in UTC and its other times without an offset. With local times, a correction to a potassium of 6.8 that was sent two hours after its OBR-22 was dropped,
and a draw that was reported after two hours sorted before an earlier one. With times in UTC, a draw that was reported after five hours sorted after a later one. The member read as clear, without an item.

**Cause:** `UtcHeaders` chose the zone for each message, by the age of its latest event. One sender's times thus differed by the zone's offset. Release 0.4.0 read all of them in the source's zone, which kept their order.

**Fix:** Both fixes of FEED15 are undone, since the old bug is the lesser one. Applying `+0000` like any other offset was tried too, and failed `TimeZoneChangeTest`.

**Test:** `UtcMessageTest.theResultsOfOneSenderKeepTheirOrder`.
