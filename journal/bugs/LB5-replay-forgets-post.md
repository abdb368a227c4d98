# A replayed posted resource withdrew another patient's result

**Who found it:** a model tester.

**How it showed:** Both had the same id.

**Cause:** The item's content lacked the request.

**Fix:** The content is a bundle with the request. Its id differs from that of an earlier release, so importing such a file again opens its item again.

**Test:** `QuarantineItemTest.aPostedResourceIsKeptWithItsRequest`.
