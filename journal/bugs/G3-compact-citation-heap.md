# G3: A compact sync of 64 KB stopped a node

**Who found it.** A model tester, on 0.2.0.

**How it showed.** One citation repeated an empty `member_id` 30,720 times, and 1,000 actions referred to it.

**Cause.** Each repeat extended the citation's cause, which every action copied.

**Fix.** As in Protocol Buffers, only a field's last value counts, and it is checked once.

**Test.** `CompactRequestTest#onlyTheLastValueOfARepeatedFieldIsChecked`, `ReaderFuzzTest`.
