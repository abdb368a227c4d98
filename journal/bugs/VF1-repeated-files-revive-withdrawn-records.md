# VF1: Importing unchanged files again revives a reversed fill as disputed

**Who found it:** a model tester, who compared 0.4.0 with the fixes of [FEED5](FEED5-tied-transactions-are-dropped.md), [FEED8](FEED8-return-to-earlier-content.md) and [FEED18](FEED18-claim-keeps-removed-line.md).

**How it showed:** A bill and its reversal of the same day were imported from two files, and then both files again in one command. The fill became effective and disputed, and raised a critical alert with `cannotAssess`.
Release 0.4.0 changed nothing. A repeat of the very same command changes nothing either, unless 0.4.0 ran it first.

A repeat of 0.4.0's imports also disputed these:

- An undated FHIR resource that was stopped, completed or entered in error, or that began as a draft. The `active` version became effective again.
- A claim whose lines are in two files.

In one run it also withdrew, without an item, an undated active order whose earlier draft had a `lastUpdated`.

**Cause:** A stored fact does not keep its delivery, and a record gets a tie log only with its second transaction. So `TieLogs` cannot see that the bill comes from the same row of the same file, and allows for a rebill.
Release 0.4.0 stored no draft and no delivery, so its files are new input to `RecordVersions` and `LineVersions`.

**Fix:** `FileDeliveries` keeps in the cluster each file that was read to its end, by its name, size, modification time, content and options, and marks its rows in a later import as a resend.
Rows that were quarantined are not marked. One step, `ResentRows`, drops marked rows before any rule orders them, unless their content is new, as after a change of a Medication.
Skipping them in the importer was rejected for that reason.

Release 0.4.0 recorded no file, so rows also state their file's modification time. A file is one of 0.4.0's if that release stored all of its rows for the record, in their order, and the file is older than the last of them.
A later file, such as the return to `active` that 0.4.0 dropped, is therefore still new input.

**Test:** `ResentFileTest` and `ResendAfterUpgradeTest`.

**Cost:** One lookup for each import, one stored row and a second read for each file with such rows, and about 35 bytes a row. A resent file reads its patients' charts.

**Not determined:** A same-day rebill that equals its bill, in a file that was written before 0.4.0 imported the reversal, and that is first imported after the upgrade, counts as the bill, and [flags its patient](YF2-waiting-rebill-is-dropped.md).
