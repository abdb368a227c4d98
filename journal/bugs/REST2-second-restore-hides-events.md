# REST2: A second restore hid events from a consumer

**Who found it.** A model tester.

**How it showed.** An archive was restored to T1 and then to a later T2. A consumer that followed both lacked the events between them.

**Cause.** The 410 named this cluster's backup, but the cursor came from a history that had left the common one earlier.

**Fix.** From engine version 5, a cursor lists the lost intervals before its position. If they are not the first ones of this cluster, the 410 names the earlier backup time of the first pair that differs.

**Cost.** A cursor grows by 33 characters per restore.

**Test.** `RestoredProgressTest#aConsumerGetsEveryEventAfterASecondRestoreToALaterTime`.
