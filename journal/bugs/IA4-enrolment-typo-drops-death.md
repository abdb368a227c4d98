# IA4: A mistyped enrolment dropped a death and its repeats

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** The repeated report got `linked`, and the member stayed alive.

**Cause.** The enrolment marked a contradicting report as overruled.

**Fix.** That enrolment is refused (HC11), and the corrected one takes the death.

**Test.** `DemographicsTest#enrolmentThatContradictsItsSourceIsRefusedAndLosesNoDeath`.
