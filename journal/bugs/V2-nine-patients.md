# A record with nine patients named none

**Who found it:** a model tester.

**How it showed:** No member was flagged.

**Cause:** The API took eight, and the importer dropped a longer list.

**Fix:** An item takes 10,000, and a batch 80,000 as before. Past that it also holds the watermark.

**Test:** `QuarantineItemTest.aMessageNamesAllOfItsPatients`.
