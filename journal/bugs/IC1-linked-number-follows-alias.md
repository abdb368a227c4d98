# IC1: A linked number's results still follow its alias

**Who found it.** A model tester, on the fix of LC8.

**How it showed.** Results went to the other number during a merge, when that was unlinked, or after a second spelling of the
authority.

**Cause.** The alias yielded only to another member, under one spelling.

**Fix.** A linked number outranks its alias if the demographics confirm its member. [HE1](HE1-link-hides-aliased-records.md) to HE4
corrected that rule.

**Test.** `RepeatedSplitTest#splitSeparatesNumbersThatOneStatementListed`, `#linkedNumberOutranksItsAliasOfAnUnlinkedOne`.
