# G15: Reads were missing from a member's audit trail

**Who found it.** A model tester, on 0.2.0.

**How it showed.** `merged-ids` had no record. Facts by a source's patient id, rule previews, archived messages and the list of identity changes were
only in the whole trail. A split's preview was missing from the trail of its target.

**Cause.** The record was written from the path, which names no member. An archived message did not name its patients at all.

**Fix.** Such reads record the members of their answer before they return (W6), which costs one more log entry. An archived message has
optional `patientIds`, which the importer takes from PID-3 without a look-up, because a look-up could quarantine the message. For a
message without ids, as 0.2.0 archived them, the read takes the patients from PID-2, PID-3 and MRG-1, from its quarantine item, or from its first part.
Other text that a program archives without ids names no patient that the ledger could know.

**Test.** Five cases of `AccessRecordTest`, and `ImportSafetyTest#readOfAnArchivedMessageIsInItsMembersTrail`.

**Since 0.3.0.** See [the later decision](../sync-and-access-gaps.md).
