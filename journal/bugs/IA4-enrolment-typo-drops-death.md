# IA4: A mistyped enrolment dropped a death and its repeats

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** The repeated report got `linked`, and the member stayed alive.

**Cause.** The enrolment marked a contradicting report as overruled.

**Fix.** It leaves the report unapplied, and a repeat applies it.

**Test.** `DemographicsTest#deathThatAnEnrolmentContradictedAppliesWhenRepeated`.
