# A line feed after a frame discarded the following ones

**Who found it:** a model tester.

**How it showed:** Four of five results were lost.

**Cause:** HAPI's reader fails there, and the connection was closed.

**Fix:** A small framing reader skips such bytes, and keeps an unterminated frame for quarantine.

**Test:** `MllpDeliveryTest.bytesBetweenFramesAndAMissingEndMarkDiscardNoMessage`.
