# A listener kept its source's first time zone

**Who found it:** a model tester.

**How it showed:** A result was stored eight hours early.

**Cause:** The source was read once.

**Fix:** It is read for each frame, at one more request.

**Test:** `ListenerTest.theSourcesCurrentTimeZoneApplies`.
