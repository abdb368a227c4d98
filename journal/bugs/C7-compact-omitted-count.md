# C7: A compact sync omitted evidence without counting it

**Who found it.** A model tester, on 0.2.0.

**How it showed.** JSON had `supportingOmitted: 5`, and the compact reply no count.

**Cause.** The encoder ignored the counts stored with the version.

**Fix.** It adds them.

**Test.** `WireMessagesTest`.
