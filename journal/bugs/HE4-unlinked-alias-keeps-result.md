# HE4: A result without a birth date followed an unlinked alias

**Who found it.** A model tester, on the fix of IC1.

**How it showed.** The result was stored under the unlinked number, so the member had no alert or flag.

**Cause.** Only confirming demographics let a linked number outrank an unlinked alias.

**Fix.** It does so unless the statement, completed by the aliased patient's fields, contradicts the member.

**Test.** `NumberAliasTest#unlinkedAliasYieldsWithoutDemographicsUnlessItsOwnContradict`.
