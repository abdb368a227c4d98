# WU4: A rebill that 0.4.0 withdrew for a resent reversal stayed withdrawn

**Who found it:** a model tester, by comparing every history of four files of one day after the upgrade with its first import by this release.

**How it showed:** Three files held a bill and its reversal, a rebill with another supply, and the first two rows again. This release keeps the rebill. Release 0.4.0 stored the repeated rows as new revisions, which withdrew the fill.
After the upgrade, importing the files again changed nothing and opened no item. If the third file repeats only the bill, the first supply stays.

**Cause:** `ResentRows` drops every row that 0.4.0 stored, so nothing derives the record from its transactions again.

**Fix:** A resent file shows where a delivery may have begun among the stored transactions. `EarlierTransactions` divides them there, and folds them as a first import would. If that rules out the stored outcome, the other bill becomes effective again, disputed.
The dropped rows are not applied, which was the cause of [VF1](VF1-repeated-files-revive-withdrawn-records.md).

**Cost:** A steward must keep or withdraw the rebill, although a first import needs none: an earlier file with the same rows cannot be told from the repeat.

**Test:** `ResendAfterUpgradeTest.aRebillThatAResentBillReplacedIsRestored`, which failed without the fix.
