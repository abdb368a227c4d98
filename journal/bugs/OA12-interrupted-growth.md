# OA12: An interrupted growth left one replica and looked settled

**Who found it.** A model tester.

**How it showed.** The status had three voters, one member and no warning.

**Cause.** Only the command added the members.

**Fix.** The leader adds each initial node that votes and is no member.

**Test.** `GrowthTest.votersBecomeMembersAlthoughTheCommandHasEnded`.
