# QF3: Importing again did not restore two kinds of result

**Who found it:** a model tester, as a lead; a model fixer repeated it.

**How it showed:** 0.4.0 withdrew a potassium for the OBX-11 `X` of a duplicate order, and ranked a correction whose OBR-22 is only a date below its final. After the upgrade, the same files changed nothing and opened no item.

**Cause:** Only the cancellation of a whole order restored a result. The correction counted as a repeat, because 0.4.0 had stored it.

**Fix:** Both are effective again, and disputed. The correction does not replace its final, because it may be a resend that follows a later version.

**Cost:** A steward decides each.

**Test:** `PartialReadingsTest#restores…`. Both histories were seen to fail on a node that 0.4.0 had written, and the first test in process.
