# V11: Impossible dates of birth and death cleared alerts

**Who found it.** A model tester, on 0.2.0.

**How it showed.** `POST /v1/members` accepted a birth in 2148 and a death in 1900.

**Cause.** Nothing checked them.

**Fix.** `LifeDates` checks enrolments, split targets and statements. A stored impossible date does not block other updates of its
member.

**Test.** `DemographicsTest#impossibleDateIsRefused`.
