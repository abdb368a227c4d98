# FEED5: Transactions with one time were dropped

**Who found it:** a model tester.

**How it showed:** A second rebill with a timestamp, and an adjustment back to an earlier supply in the next file, left a wrong fill without an item. A rebill that a batch boundary separated from its reversal was disputed.

**Cause:** `RevisionTies` guessed from the stored revisions, which keep neither a row's action nor its file, and a timestamp has room for only five revisions.

**Fix:** Delimited rows carry their file and position. From its second transaction of one time on, a record has a `TieLog`, and `TiedTransactions` folds it: a file orders its rows, and may be new, cumulative, a resend or late. One possible outcome is stored; several are disputed. A later time is stored above a log that has outgrown its range. Replayed rows, and HTTP rows with the older rules, still use `RevisionTies`.

**Test:** `TiedTransactionPropertiesTest`: every valid sequence of up to five transactions in every division into files, cumulative and resent files, and a batch boundary.

**Cost:** Each adjustment of a claim reads its chart, and tied rows have about 60 bytes more in a request. The tie rule `transaction` is new, so upgrade the nodes before the importers.

**Stored by 0.4.0:** A dropped row left no trace. Importing the files again adds it, also where the stored revisions had reached the end of their range (`WithdrawalAfterUpgradeTest`).
