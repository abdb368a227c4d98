# G15: Reads were missing from a member's audit trail

**Who found it.** A model tester, on 0.2.0.

**How it showed.** `merged-ids` had no record. Facts by a source's patient id, rule previews, archived messages and the list of identity changes were
only in the whole trail. A split's preview was missing from the trail of its target.

**Cause.** The record was written from the path, which names no member. An archived message did not name its patients at all.

**Fix.** Such reads record the members of their answer before they return (W6), which costs one more log entry. An archived message has
optional `patientIds`, which the importer takes from PID-3 without a look-up, because a look-up could quarantine the message. Messages
that 0.2.0 archived, or that a program sends without ids, are opaque text, so their reads stay in the whole trail only.

**Test.** Three cases of `AccessRecordTest`, and `ImportSafetyTest#readOfAnArchivedMessageIsInItsMembersTrail`.
Expected to fail: `AccessRecordTest#readOfAnArchivedMessageWithoutPatientIdsIsInItsMembersTrail`.
