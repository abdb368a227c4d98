# LC8: An alias sends results to the other person after a split

**Who found it.** A model tester.

**How it showed.** A lab once listed two numbers of a wrongly merged member in one PID-3. After the split, results for the second
number were stored under the first, without a flag.

**Cause.** The second number became an alias of the first although it was linked itself, and the alias outranked its link.

**Fix.** A number that is linked to the same member gets no alias. An existing alias yields once the number has another member, if
the demographics confirm only that one, or else if the two numbers once shared a member. Results already stored under the first
number are not moved.

**Test.** `RepeatedSplitTest#splitSeparatesNumbersThatOneStatementListed`.
