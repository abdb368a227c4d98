# YF4: An undated weight that returns to an earlier value is dropped

**Who found it:** a model tester, in the fix of [XW1](XW1-undated-weight-repeats.md).

**How it showed:** ADT messages without OBX-14 reported 83, 80 and 83 kg, the last two a day apart. `heart-failure-weight` stayed clear, without an item. With 83.1 kg it fires.
Without PV1-19, a weight of 200 days earlier had the same effect.

**Cause:** `ResultSegments` keyed such a result by its visit, code and value, and the first message dated it. All messages without a visit number shared one key.

**Fix:** Such results are events of a row log for their visit and code. `MeasurementReducer` takes a value as a repeat only if no other was reported since it last was.
Without PV1-19, PID-18 or PV1-44 names the visit; without those, each facility has a log, and an A01 or A04 starts a measurement.
A deletion without a value withdraws the only measurement, or disputes several. OBX-11 `X` without a value no longer disputes the earlier ones.

**Cost:** A new event kind, `measurement`. Each such OBX rewrites its log, which is compacted only at 4,000 messages. A sender that alternates between a stale and a current weight gets a measurement for each change.

**Test:** `ReductionTest#eachRunOfEqualValuesIsOneMeasurement` and `withdrawal-histories.txt`, whose new cases were seen to fail. One case there required the bug (80, 83 and 80 kg were two measurements), and now repeats each value in turn.
