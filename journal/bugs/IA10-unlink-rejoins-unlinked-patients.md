# IA10: An unlink joined two patients whom the source had unlinked

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** It also undid a steward's merge.

**Cause.** It moved every identifier of the link's side, also those that had left and returned.

**Fix.** Only identifiers that have stayed with the unlinked one since the link move.

**Test.** `IdentityEventTest#unlinkLeavesAPatientWhoReturnedByAStewardsMerge`.
