# REP1, SYNC14, SYNC2: A coarse key let one chart item hide another

**Who found it.** Two model testers of 0.4.0.

**How it showed.** Peanut hid Latex under a generic allergy code, and one laboratory's glucose hid another's potassium under one local code. Nothing was flagged.

**Cause.** Groups and series used only the first coding as sent, and a measurement's series had no content at all. The FHIR reader dropped a concept's text if its coding had a display.

**Fix.** `CodedLayout` builds both keys from all codings, through the code maps. Texts tell facts apart unless the rules know the subject, so no list of generic codes is needed. Results without a number hide no numeric one. The reader keeps the text, and both tablets expose the other codings. `LegacyLayout` derives the charts of engine version 4.

**Cost and stored data.** A test outside the value sets shows three results for each display. A cached item takes 10 more bytes. Stored facts do not reveal what 0.4.0 dropped. Importing the record again completes the stored fact (`EarlierTexts`, `TextsAfterUpgradeTest`), which costs an upgraded source a read of each imported record's revisions.

**Test.** `ChartCompletenessTest`, `ChartHistoryTest#everyPathGivesTheSameChartOfPartialDatesAndGenericCodes`, `FhirReaderTest#keepsTheTextThatNamesAnAllergen`, `chart.test.ts`.
