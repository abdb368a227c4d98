# HA5: A stream of facts starved a source's enrolment

**Who found it.** A model tester, on 0.2.0.

**How it showed.** `POST /patients` with `enroll` got 503 for as long as those patients' facts arrived.

**Cause.** Each attempt made a new `EnrolmentPlan`, so its fallback after two voids never started.

**Fix.** A request's attempts share one plan.

**Test.** `PatientRaceTest#factsOfThePatientDoNotStarveItsEnrolment`.
