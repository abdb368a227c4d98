# VC7: An allergy's reaction and an HL7 fill's directions are dropped

**Who found it.** A model tester of the chart's fixes, on a node.

**How it showed.** A penicillin allergy with anaphylaxis and a later one with nausea showed as one item without a reaction. An RDS fill of warfarin lost "Take half a tablet daily". No section was flagged. The fixer had listed both as leads.

**Cause.** `ClinicalResources` reads no manifestation or criticality, `ListSegments` no reaction or severity, and `PharmacySegments` directions only for orders.

**Fix.** A fact has the new text `details`, which no rule reads and the apps show. The readers put there an allergy's reactions and certainty, a result's flag, range, preliminary status and organism, and the comments on allergies, results and drugs. That also shows a susceptibility that has only OBX-8. A fill has the directions of its RXE or RXO. Delimited files may have `directions`, `prescriber` and `details`.

Statements with different details hide nothing. A repeated HL7 list corrects a reaction, and one without any keeps it. A revision that is sent again with a further comment replaces its first copy; the first attempt made the two contradict each other. Reading comments and routes also flagged each file that ends in one without a line break, so `UnterminatedRecord` ignores both; the import still warns.

**Cost and stored data.** One more optional field in facts and packages; tablets of 0.4.0 ignore it. The first list that adds a reaction to a cited allergy gives its alert a new version. For stored data, see VC6.

**Test.** `keepsWhatQualifiesAFact` in `FhirReaderTest` and `Hl7ReaderTest`, `Hl7ReaderTest#keepsTheDirectionsOfAFill`, `ListMessageTest#aRepeatedListKeepsOrCorrectsTheReactions`, `PartialReadingsTest`, and the seeded `ImportedChartPropertiesTest`, which goes through all three readers.

**The samples.** A script that shares no code with the readers compared the charts of 46 sample patients with their files, after moving their dates into the last year. No section of 230 was flagged in either release.

| Items that lack a dose, reaction, flag, range or comment | 0.4.0 | Now |
|---|---|---|
| FHIR: 45 drugs, 11 allergies, 167 results | 10, 11, 0 | 0 |
| HL7: 4 drugs, 4 allergies, 48 results | 3, 4, 48 | 0 |
| Delimited: 18 fills | 0 | 0 |

**Not changed.** An Encounter's `type` codings stay unread: its code is its class, and a missed hospice visit only leaves an alert standing.
