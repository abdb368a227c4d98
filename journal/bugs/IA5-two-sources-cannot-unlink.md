# IA5: A link that two sources reported could not be undone

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** Both unlinks got 409.

**Cause.** Each source's link blocked the other's unlink.

**Fix.** Another source's link that changed nothing no longer blocks one.

**Test.** `IdentityEventTest#linkThatTwoSourcesReportCanBeUndone`.
