# G6: Any tablet could guess any member's birth date

**Who found it.** A model tester, on 0.2.0.

**How it showed.** CDS Hooks answered 412 to a wrong guess and 403 to a right one, without an audit record.

**Cause.** The demographics were compared before the device and its caseload were checked.

**Fix.** The device is checked first, all its refusals are identical, and the look-up is in the member's audit trail. A call costs
one more log entry. If one patient id names two members, and the device has a visit with one, the answer still shows whether the
guess excludes the other.

**Test.** `CdsHooksTest#deviceLearnsNothingAboutAMemberOutsideItsCaseload`.
