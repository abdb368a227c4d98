# OB11: A name correction that waited during the upgrade from 0.1.0 was dropped

**Who found it.** A model tester, on the fix of O7.

**How it showed.** The member kept the old name, without an item.

**Cause.** The fix of O7 takes a first statement from before the upgrade for a repeat.

**Fix.** It is quarantined unless the member was renamed after its time, and `--confirm-patient` applies it. The first fix did so only after the source's last
watermark or the member's last change. That still dropped an update dated before the enrolment, although 0.1.0 applied no update and may have enrolled
from an older record. The cost is an item for each source whose repeated update has another name than the roster.

**Why it stays flagged:** 0.1.0 did not store the time of the record that gave the name, so the update may be older or newer. Repeating
the source's files from the first determines it.

**Second reading.** A second model, which did not write the fix, confirmed the ambiguity. The enrolment's system time bounds the age of the stored
name only from above. An update dated before it is newer than a stale roster and older than a fresh one, and both rosters leave the same member.

**Test.** `ReconciliationTest#nameThatMayHaveWaitedDuringTheUpgradeNeedsASteward`; `TwoUpgradesImportTest`, the new name.
