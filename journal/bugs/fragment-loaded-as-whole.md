# The first fragment of an HL7 message was loaded as a whole one

**Who found it:** a model tester, as a lead.

**How it showed:** A message that ended in `DSC` got `AA`, and the next heartbeat passed its missing rest.

**Cause:** Only a fragment that ends inside a segment, with `ADD`, was refused.

**Fix:** A message with a continuation pointer in DSC-1 is quarantined and holds the watermark. None of it is loaded, because the next fragment may have an order's timing or the rest of a list. An MLLP frame without an end mark now holds the watermark too, like a truncated record of a file.

**Test:** `ListenerTest.aFragmentIsQuarantinedAndHoldsTheWatermark` and `anInterruptedFrameHoldsTheWatermark`.
