# H4: A resent statement got another reply

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A contradicted death report, resent after a steward's correction, was answered `linked` and not saved.

**Cause.** A repeat's outcomes were computed from the current state.

**Fix.** The entry stores the outcomes other than `linked`, under the request's id.

**Test.** `DemographicsTest#resendGetsTheFirstReply`.
