# OE4: After an upgrade from 0.1.0, a new addition counted as a repeat

**Who found it:** a model tester.

**How it showed:** 0.1.0 imported an allergy and its deletion with the offset +0200. A new addition, two hours after the first, had no effect and opened no item.

**Cause:** Its revision and content equalled those under which 0.1.0 had stored the first ([O2](O2-upgrade-shifts-revisions.md)), and the check for a repeat ignored the shift.

**Fix:** That check skips the shifted revisions of 0.1.0.

**Test:** `TwoUpgradesImportTest`, the last deletion of "a second deletion follows the list that restored a diagnosis east of the source".
