# LC8: An alias sends results to the other person after a split

**Who found it.** A model tester.

**How it showed.** A lab once listed two numbers of a wrongly merged member in one PID-3. After the split, results for the second
number were stored under the first, without a flag.

**Cause.** The second number became an alias of the first although it was linked itself, and the alias outranked its link.

**Fix.** A number's own link outranks its alias, as [IC1](IC1-linked-number-follows-alias.md) describes. Results already stored under the
first number are not moved.

**Test.** `RepeatedSplitTest#splitSeparatesNumbersThatOneStatementListed`.

**Since 0.4.0.** Fixed: see [splits-restore-records.md](../splits-restore-records.md).
