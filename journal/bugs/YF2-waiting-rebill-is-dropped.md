# YF2: A rebill that waits across the upgrade is dropped

**Who found it:** the model that fixed [VF1](VF1-repeated-files-revive-withdrawn-records.md) predicted it, and a model tester showed it on a cluster.

**How it showed:** Three files held a bill, its reversal and an equal rebill of the same day. Release 0.4.0 imported the first two after all were written, and this release the third.
The import reported one fact and exited with 0, but the fill stayed withdrawn. The member read as clear, without an item.

**Cause:** `ResentRows` takes a file for one of 0.4.0's if that release stored equal rows, and the file is older than the record's last revision.

**Fix:** Release 0.4.0 stored no file's name, so the bill's file and the rebill's look alike, and making both effective is VF1. The fill therefore stays withdrawn, and `PossibleRebills` flags its patient.
The reversal in a file that was written later closes the item, so importing all earlier files again leaves none. The same holds for a claim of several lines.

**Why the fill stays withdrawn:** The first file of a repeated import and the waiting rebill have equal rows, meet equal stored revisions, and were both written before the reversal's import. No rule can make only one of them effective when it arrives.

**Cost:** While earlier files are imported again, such a bill flags its patient until its reversal's file follows, and its import reports the item. A real rebill needs a steward, or a new modification time.

**Test:** `ResendAfterUpgradeTest.aBillThatMayBeARebillIsFlaggedUntilALaterFileReversesIt`, which failed without the fix. `anEqualRebillThatWaitedAcrossTheUpgradeIsEffective` is expected to fail.
