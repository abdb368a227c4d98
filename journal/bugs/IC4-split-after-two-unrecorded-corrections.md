# IC4: A split assigns a wrong name after two corrections that 0.2.0 stored (open)

**Who found it.** A model tester, who wrote random identity histories with 0.2.0 and split the members after an upgrade.

**How it showed.** B was merged into A under 0.2.0, and split back after the upgrade. If B's source had renamed it twice under 0.2.0,
A ended with B's first new name. If B and then A had been renamed, B lost its correction.

**Cause.** Release 0.2.0 recorded no `SourcePatient.corrections`, so a split infers who wrote each value.
`FieldHistory.isUnrecordedAuthor` compares only a source's current statement, so its earlier name counts as a steward's edit and stays.
`SplitDemographics.moveUnrecordedWrites` compares only the shared member's current value, so an overwritten name does not move.

**Fix.** None has been attempted yet.

**Test.** `SplitAfterUpgradeTest#splitRevertsBothUnrecordedCorrectionsOfTheMovedPatient` and
`SplitAfterUpgradeTest#splitMovesAnUnrecordedCorrectionThatTheKeptPatientOverwrote`, which are expected to fail.
The control with one rename, `SplitAfterUpgradeTest#splitMovesOneUnrecordedCorrection`, passes.
