# YF2: A rebill that waits across the upgrade is dropped

**Who found it:** the model that fixed [VF1](VF1-repeated-files-revive-withdrawn-records.md) predicted it, and a model tester showed it on a cluster.

**How it showed:** Three files held a bill, its reversal and an equal rebill of the same day. Release 0.4.0 imported the first two after all were written, and this release the third.
The import reported one fact and exited with 0, but the fill stayed withdrawn. The member read as clear, without an item.

**Cause:** `ResentRows` takes a file for one of 0.4.0's if that release stored equal rows, and the file is older than the record's last revision.

**Status:** Open. Release 0.4.0 stored no file's name, so the bill's file and the rebill's look alike. Disputing both is VF1.
If 0.4.0 imports the third file, as the upgrade steps say, and this release all three again, the fill is effective and disputed. So it is if the file is written again.

**Test:** `ResendAfterUpgradeTest`, as a known issue.
