# IC3: The read of an archived message was in another member's trail

**Who found it.** A model tester, on the fix of G15.

**How it showed.** PID-3 had a second authority's number. The read was recorded for the member with the plain number.

**Cause.** The importer stores the numbers of a message that it only archives without their authority, and the read trusted them.

**Fix.** The read resolves each number of an HL7 message with its authority and aliases, whether or not the message has `patientIds`.

**Test.** `AccessRecordTest#readOfAnArchivedMessageFollowsTheAuthorityOfItsNumber`.
