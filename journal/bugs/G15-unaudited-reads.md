# G15: Two reads were missing from the audit trail

**Who found it.** A model tester, on 0.2.0.

**How it showed.** `merged-ids` had no record, and facts by a source's patient id were not in the member's trail.

**Cause.** The record was written from the path, which names no member.

**Fix.** Such reads record the members of their answer before they return (W6), which costs one more log entry.

**Test.** `AccessRecordTest#readsThatNameNoMemberAreInTheTrailsOfTheMembersThatTheyShow`.

**Still open.** Reads of rule previews, archived messages and identity changes are only in the global trail. Only the last has a test.
Expected to fail: `AccessRecordTest#listingOfIdentityChangesIsInTheTrailsOfTheirMembers`.
