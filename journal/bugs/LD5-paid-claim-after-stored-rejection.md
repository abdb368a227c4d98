# LD5: A paid claim after a stored rejection of an equal one was dropped

**Who found it:** a model tester.

**How it showed:** 0.2.0 stored an undated paid claim and its rejection. After the upgrade, the paid resubmission had no effect and opened no item.

**Cause:** The fix of [OB4](OB4-rebill-after-upgrade.md) applied only if the rejection was the first stored version.

**Fix:** It applies to any. The input is as ambiguous as there, so repeating an undated fill that an earlier release stored as cancelled opens an item too.

**Second reading:** A second model, which did not write the fix, confirmed the ambiguity. "Paid, rejected; upgrade; paid again" and "paid, cancelled;
upgrade; the first file repeated" have the same stored revisions and the same undated input. Only the first has a fill.

**Test:** `TwoUpgradesImportTest`, "a paid claim after the rejection of an equal one".
