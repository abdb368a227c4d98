# RA9: Records that an earlier release stored under one id stayed one

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Deleting a new duplicate deleted the stored allergy. Under a reused number, a repeated import restored nothing,
and a correction of the earlier result erased the later one.

**Cause:** The IAM-7 of a stored allergy is unknown, so any matched. All stored revisions of an id counted as one record.

**Fix:** An addition adopts a stored allergy only if it repeats a stored revision (see OB12). `ReusedNumbers` reads from each
stored revision whether it was a first report, and matches the revisions as it would new messages. Each overwritten result, order
or visit gets its own id, under which its repeat or correction is saved. A correction that only OBR-25 marked looks like a first
report, so a restored record is disputed, except in a standing order without any change. Nothing is restored until it is sent
again.

**Test:** `ImportUpgradeTest`, "deleting a duplicate allergy keeps the other"; `TwoUpgradesImportTest`, the reused numbers and the
standing order.
