# R9: An ending outranked the version that reversed it

**Who found it:** a model tester.

**How it showed:** Rebilled fills, a replacement order, a recreated resource, a confirmed allergy and a null discharge had no
effect.

**Cause:** Versions of one time, or of none, were ordered by status alone.

**Fix:** MSH-7 orders new content where ORC-9 or OBR-22 repeats. Every layout with actions has ties. ORC-3 separates a
replacement. A deletion takes `response.lastModified`. New undated content that loses to a final status is quarantined.

**Test:** `RecordHistoriesTest`, `RecordFilingTest.aSecondRebillStandsAlsoWithoutARevisionTime`.
