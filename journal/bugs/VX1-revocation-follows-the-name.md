# VX1, VX2, VX3: An account's revocation follows the user name, not the person

**Who found it.** A model tester, on a real node with a mock provider.

**How it showed.** The provider still accepts a person whose account is revoked, and renames them.

- VX1: after their former name was released to a successor, they signed in again, also as an administrator.
- VX2: after their earlier name was revoked, sign-ins got 401, but the tablet of their later name still got new packages.
- VX3: if they had last signed in under 0.4.0, the rename alone ended the revocation.

**Cause.** `ProviderAccounts` stores the revocation on the name. Every release clears it, and it ends only that name's tokens. Only a sign-in writes the list of a subject's names.

**Fix.** One rule, in `AccountRules`: a name has an owner, and a revocation belongs to the owner's subject, which lists all of its names. The subject's key omits the issuer, which 0.4.0 did not record.
The leader binds the names of 0.4.0 once after the upgrade, and a request binds its own name first. A revoked person's new name is bound although the sign-in is refused, so that they can be admitted by it.

Two more holes had that cause. A revoked console user got in after their name passed to a successor. A release with `isSamePerson` stayed open without end, so a later holder of the name got its storage key; now a readmission opens none, and any other lasts 7 days.

**Rejected.** Linking the old and new subject of one person for good, because a wrong release could then never be undone. The names move instead.

**Cost.** Two entries for each name of 0.4.0. A revoked person whose subject has changed needs two releases.

**Test.** `AccountRevocationTest`: random sign-ins, revocations and releases against a model, and the reports' cases. 43 of its first 45 cases failed before the fix.
