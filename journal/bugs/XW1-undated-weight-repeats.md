# XW1: An undated OBX became a new measurement with each message

**Who found it:** a model tester.

**How it showed:** An A08 repeated the registration's weight without OBX-14, which withdrew `heart-failure-weight`.

**Cause:** The message's time dated the result and was part of its id.

**Fix:** Outside result messages, such an OBX is keyed by its visit, code and value, and keeps the time of its first message. An undated correction disputes the earlier values. Dating a new value by PV1-44 was rejected, because it would hide a gain during a stay.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`.

**Cost:** A weight that returned to an earlier value within one visit counted as its repeat, until a row log replaced this key ([YF4](YF4-returning-undated-weight-is-dropped.md)).

**Stored by 0.4.0:** Its repeats look like dated results, and stay. The first message of a visit after the upgrade adds one more.

`UndetectedEarlierDataTest` shows, as a known issue, what the upgrade can neither correct nor flag.
