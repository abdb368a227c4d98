# G6: Any tablet could guess any member's birth date

**Who found it.** A model tester, on 0.2.0.

**How it showed.** CDS Hooks answered 412 to a wrong guess and 403 to a right one, without an audit record.

**Cause.** The demographics were compared before the device and its caseload were checked.

**Fix.** The device is checked first, all its refusals are identical, and the look-up is in the member's audit trail. A call costs
one more log entry. If one patient id names two members and the call names no source, a device must send the whole birth date of the one in its caseload,
so it cannot vary its guess. A refusal still shows that the other member has that same birth date, and the same sex if one was sent. That refusal
is what keeps one patient's cards from being shown for the other.

**What remains has no fix.** A call without a birth date must be served if its id names one member, as released clients expect, and refused if it names two, or it may get another patient's cards. That difference shows that a second member has the id.
Expected to fail: `CdsHooksTest#deviceCannotTellThatAnotherMemberHasItsPatientId`.

**Test.** `CdsHooksTest#deviceLearnsNothingAboutAMemberOutsideItsCaseload` and `#deviceCannotProbeAMemberThatSharesAnIdWithOneInItsCaseload`.

**Since 0.3.0.** See [the later decision](../sync-and-access-gaps.md).
