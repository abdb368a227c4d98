# LA11: A bill after a lone reversal was dropped

**Who found it:** a model tester.

**How it showed:** A rebill was lost when the first bill was quarantined.

**Cause:** It was taken for the late original.

**Fix:** It is quarantined, as is a record of several lines that follows its cancellation in another file.

**Test:** `RecordFilingTest.aFillThatIsBilledAgainOnTheDayOfItsReversalStands` and the test on several lines.
