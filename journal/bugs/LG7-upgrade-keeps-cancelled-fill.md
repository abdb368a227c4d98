# A repeated import does not apply a cancellation that 0.2.0 misfiled

**Who found it:** a model tester.

**How it showed:** Release 0.2.0 imported the file of [OE5](OE5-cancellation-of-moved-fill.md). After the upgrade and a repeat, the fill was still effective, without an item.

**Cause:** That release stored the cancellation under the qualified id, so the id is in use, and the repeat is filed there too.

**Fix:** A qualified id that has only retractions is not in use if its patient has the record under the plain id.

**Test:** `RecordFilingTest.aRepeatAppliesACancellationThatAnEarlierReleaseMisfiled`.
