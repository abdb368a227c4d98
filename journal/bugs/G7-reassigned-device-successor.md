# G7: A reassigned device got a finding of its earlier clinician's patient

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A conflict on an old package carried the successor's severity and summary.

**Cause.** The successor was read without the check that guarded `changes`.

**Fix.** One check guards both.

**Test.** `SyncExplanationTest#conflictOnAnEarlierCliniciansPackageHasNoClinicalContent`.
