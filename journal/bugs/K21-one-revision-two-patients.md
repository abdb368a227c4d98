# K21: One revision was effective for two patients

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A result that was resent under the right patient stayed with the wrong one.

**Cause:** Only a higher revision moved a record.

**Fix:** The later MSH-7 moves it. Any other row is [disputed](../disputed-records.md) for both patients, and a higher revision
closes the item. A first attempt failed the core simulation, whose reference model had no items that the ledger opens;
`DisputeModel` now predicts them, and found that an item opened and closed in one replaying batch stayed open.

**Test:** `RecordHistoriesTest`, "a resend under another patient moves a result";
`DisputedRecordTest.oneRevisionForTwoPatientsIsFlaggedUntilAHigherOneArrives`; `SimulationTest`.
