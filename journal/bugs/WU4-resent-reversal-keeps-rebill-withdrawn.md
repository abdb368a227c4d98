# WU4: A rebill that 0.4.0 withdrew for a resent reversal stays withdrawn

**Who found it:** a model tester, by comparing every history of four files of one day after the upgrade with its first import by this release.

**How it showed:** Three files held a bill and its reversal, a rebill with another supply, and the first two rows again. This release keeps the rebill. Release 0.4.0 stored the repeated rows as new revisions, which withdrew the fill.
After the upgrade, importing the files again changed nothing and opened no item. If the third file repeats only the bill, the first supply stays.

**Cause:** `ResentRows` drops every row that 0.4.0 stored, so nothing derives the record from its transactions again.

**Open.** No fix was tried: applying the dropped rows was the cause of [VF1](VF1-repeated-files-revive-withdrawn-records.md). A flag could come from the stored revisions alone, where a bill repeats a reversed one while a different bill stands.

**Test:** `ResendAfterUpgradeTest.aRebillThatAResentReversalWithdrewIsRestoredOrFlagged`, which is expected to fail.
