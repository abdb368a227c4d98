# QU2: A repeated bill was flagged although another rebill stood

**Who found it:** a model tester, by comparing every history of four files of one day after the upgrade with its first import by this release. No release had it.

**How it showed:** Release 0.4.0 had stored a bill and its reversal. One import then had a different rebill, and a file that repeated the first bill. The fill was right, but its patient got a `resent-bill` item.

**Cause:** `PossibleRebills` read only the stored revisions, in which the record was still reversed.

**Fix:** A bill that follows a new bill of its record in the batch opens no item.

**Cost:** None known.

**Test:** `ResendAfterUpgradeTest.aRepeatedBillAfterAnotherRebillInItsBatchOpensNoItem`, which failed without the fix.
