# HF1: A withdrawal removed another person's later row without a flag

**Who found it.** A model tester, on three nodes.

**How it showed.** Two ids were one member. A result was `reassigned` under one, and its lower revision then arrived under the other. After their split,
that patient had no result, alert or flag. Two ids of one enrolment had no flag in either order.

**Cause.** The withdrawal applies in both orders, but only its own arrival opened the item, and only on a merged member.

**Fix.** The lower revision's first arrival opens it too. Without a merge it opens if the record was sent under both ids.
Such a member is flagged until a steward resolves the item, even if it is one person.

**Test.** `SeparatedRecordTest#withdrawalUnderAnotherIdOfTheMemberOpensOneItem`.
