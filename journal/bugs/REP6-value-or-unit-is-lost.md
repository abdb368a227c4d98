# REP6, REP7, REP8: A result lost its value, its unit or its position

**Who found it.** A model tester of 0.4.0.

**How it showed.** A titer and a range had no value, 112 lb had the unit `263904`, and the lines of a culture report were shuffled.

**Cause.** The FHIR reader skipped complex values and preferred any unit code. The chart ordered simultaneous facts by a hash.

**Fix.** `ValueTexts` writes any value as text, and prefers a unit's code only if it is UCUM. The chart orders a report's parts by the sub-ids and line numbers in their record ids.

**Cost and stored data.** Stored facts do not reveal what 0.4.0 dropped. Importing the record again completes the stored fact (`EarlierTexts`, `TextsAfterUpgradeTest`), which costs an upgraded source a read of each imported record's revisions.

**Test.** `FhirReaderTest#readsEveryTypeOfValue`, `ChartCompletenessTest#keepsTheOrderOfTheLinesOfAReport`.
