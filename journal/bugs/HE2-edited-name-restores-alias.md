# HE2: After a split, an edited name sent results to the namesake

**Who found it.** A model tester, on the fix of IC1.

**How it showed.** A steward corrected the name of a split-off member. Its next result, with the former name, was stored for the other person.

**Cause.** An alias won whenever the demographics confirmed only its member.

**Fix.** A number that its authority has used on its own never follows an alias. One that a split has separated follows it only if the
demographics contradict its own member.

**Test.** `NumberAliasTest#editedNameRestoresNoAliasAfterASplit`.
