# OB11: A name correction that waited during the upgrade from 0.1.0 was dropped

**Who found it.** A model tester, on the fix of O7.

**How it showed.** The member kept the old name, without an item.

**Cause.** The fix of O7 takes a first statement from before the upgrade for a repeat.

**Fix.** If it is later than the source's last watermark under 0.1.0, or without one than the member's last change, it is
quarantined, and `--confirm-patient` applies it. 0.1.0 kept nothing that would tell it from a repeat.

**Test.** `ReconciliationTest#nameThatMayHaveWaitedDuringTheUpgradeNeedsASteward`.
