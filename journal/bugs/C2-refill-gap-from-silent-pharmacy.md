# C2: A silent pharmacy produced a new refill gap

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A statin gap stood. After 72 silent hours, version 2 added a lisinopril gap, and an offline dismissal
conflicted.

**Cause.** A standing recommendation was revised as if no source were behind, in every `forEach` clause.

**Fix.** Only a clause that supports the standing version ignores late sources. Passing the real freshness to all clauses was
rejected: a corrected fill would then withdraw the gap. A combination product that is in two classes makes both clauses count as
supporting.

**Test.** `EvaluationScenarioTest#silentPharmacyChangesNoVersion`.
