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

**Fix:** Open. Record each file that was read to its end, and send its rows as a known resend. That does not cover the files of 0.4.0: import only a source's current versions again, not its history.

**Test:** `OpenRecordIssuesTest`, as a known issue, for the fill.
