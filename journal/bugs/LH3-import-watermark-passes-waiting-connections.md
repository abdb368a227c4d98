# LH3: An import's watermark passes waiting MLLP connections

**Who found it:** a model tester.

**How it showed:** With 70 connections, members had no alert and no flag for 2.5 and 8.5 s. Release 0.2.0 has it too.

**Cause:** Only a `ZWM` admits the connections past the 64th.

**Fix:** None was tried. The README lists it under LE1.

**Test:** None of its own.

**Since 0.4.0:** fixed, and the tests replaced, as [listener-sessions](../listener-sessions.md) describes.
