# LD6: A denial that was repeated alone retracted the paid claim

**Who found it:** a model tester, on the fix of R21.

**How it showed:** 0.2.0 read an undated denial and then the paid claim. After the upgrade, a repeat of the denial removed the fill without an item.

**Cause:** The item needed a paid version since the upgrade. One from before it leaves no trace, because it equals the stored reading of the denial.

**Fix:** The first undated denial of any claim that an earlier release stored opens the item. The cost is one item per such line in a repeated import.

**Second reading:** A second model, which did not write the fix, confirmed the ambiguity. 0.2.0 read neither `payment.type` nor `adjudication`, so
"denied, paid" and "paid" each left one equal revision. The undated denial is a repeat in the first history and a reversal in the second.

**Test:** `TwoUpgradesImportTest`, "a repeated denial retracts its reading as a fill", which has the same stored data.
