# The last message of a truncated file was applied

**Who found it:** a model tester.

**How it showed:** A file cut inside an order number cancelled another order.

**Cause:** Only the CSV reader was told of the truncation.

**Fix:** The message is quarantined if its translation depends on its last segment. An import that states no watermark still loads it with a warning, because complete files often lack the final line break.

**Test:** As for L2.
