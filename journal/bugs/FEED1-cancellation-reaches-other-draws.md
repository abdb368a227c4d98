# FEED1, FEED2: A cancellation withdrew or hid other draws of its number

**Who found it:** a model tester.

**How it showed:** OBR-25 `X` withdrew the final potassium of another draw or patient (FEED1), and hid every later preliminary result under that number (FEED2).

**Cause:** The cancellation was stored as a prefix retraction, which a chart applies to every use of the number, whenever it arrives. OBX-11 `D` and `X` fell back on any result of the number.

**Fix:** No chart gets that prefix. `GroupCancellations` keeps the cancellation in its group's entry and retracts record by record, also those that arrive later. `WithdrawalMatcher` asks `WithdrawalPolicy` for both kinds: the patient and time must fit, and a record that may be meant is disputed. A result also states its OBR-7 (`groupTime`). A new preliminary result after the withdrawal of its own draw is disputed. The property test also found that a final of another draw could replace a result through its preliminary version; a record with a final is now identified by its finals.

A first attempt let a preliminary result within 14 hours count as the cancelled draw, which lost results of a six-hourly order.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`, and `WithdrawalPropertiesTest`. Three older cases now also expect `contradicted`, like the same cases with a deletion.

**Cost:** A cancellation that finds no result is in the record directory, but in no chart's history. A deletion under another member's id now opens a dispute instead of withdrawing.

**Stored by 0.4.0:** Its prefix retractions have no time, so the data does not show which results they withdrew wrongly. When such a cancellation is imported again, `EarlierWithdrawals` restores and disputes the results that it does not fit (`WithdrawalAfterUpgradeTest`).

`UndetectedEarlierDataTest` shows, as a known issue, what the upgrade can neither correct nor flag.
