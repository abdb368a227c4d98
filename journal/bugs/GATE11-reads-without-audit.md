# GATE11, GATE12: Reads of patient data without an audit record

**Who found it.** A model tester.

**How it showed.** A read of an unlinked patient's sent rows had no record (GATE11), and a replay of webhooks was in no member's trail (GATE12).

**Cause.** These reads relied on a record that is written only for members. The sender skipped the audit of any page that ended with the last audited event.

**Fix.** `Transactions.auditHolders` always writes a record. The sender skips the audit only while the subscription is as it left it. An identity event is audited for both members.

**Cost.** One entry for each importer's look-up of an unlinked patient.

**Test.** `BoundedReadTest#eachReadOfAnUnlinkedPatientIsAudited`, `OutboundApiTest#aReplayOfWebhooksIsInTheMembersTrail`.
