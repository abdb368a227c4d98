# FEED15: The offset +0000 of MSH-7 was ignored

**Who found it:** a model tester.

**How it showed:** Results and the watermark of a source in Chicago that sends UTC were six hours late.

**Cause:** The reader ignores that offset on purpose, because interface engines stamp MSH-7 in UTC and leave the other times local.

**Fix:** The offset applies to the whole message, as the standard and the manual say, unless `UtcHeaders` finds evidence of such an engine: the latest past event is within 90 minutes of MSH-7 only in the source's zone, or would follow it in UTC. A `ZWM` then takes the earlier reading.
A first fix kept the source's zone as the default, and so still misread old results and sources east of UTC.

**Test:** `UtcMessageTest`. One case of `Hl7ReaderTest` expected a result five hours after its message, and now expects UTC. `TwoUpgradesImportTest` stamped the present in UTC on an old local result, and now uses the source's offset.

**Cost:** A message whose MSH-7 an engine stamped, and whose other times are all hours old, is now read in UTC. West of UTC, an event that is as old as the zone's offset looks like such a stamp.

**Stored by 0.4.0:** A fact does not say whether its time had an offset, so shifted times stay.
