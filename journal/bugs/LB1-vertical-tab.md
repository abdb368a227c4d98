# A vertical tab dropped an MLLP message

**Who found it:** a model tester.

**How it showed:** Only its tail was quarantined.

**Cause:** The fix of E2 took every 0x0B for the start of a frame.

**Fix:** Inside a message, only one before a header is.

**Test:** `MllpDeliveryTest.aVerticalTabInAMessageStartsNoFrame`.
