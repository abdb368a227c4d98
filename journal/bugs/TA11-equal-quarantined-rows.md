# A replay lost a rebill that equalled its bill

**Who found it:** a model tester.

**How it showed:** Three quarantined rows gave two items, and the fill ended cancelled.

**Cause:** An item's id was the digest of its content.

**Fix:** A repeat within a file has its ordinal in its id; its line would change as the file grows. Replayed alone, such a rebill cannot be told from a resend, so it flags its patient; importing the file again restores the fill. The checkpoint keeps the counts, and rows that the cluster refuses are counted too.

**Test:** `RepeatedImportTest.aReplayFlagsARebillThatEqualsItsBill`, `aResumedImportQuarantinesARepeatOfARowBeforeItsCheckpoint` and `equalRowsThatTheClusterRefusesGetAnItemEach`.
