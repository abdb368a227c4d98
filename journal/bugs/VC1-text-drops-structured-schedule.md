# VC1: A text without a schedule drops the structured schedule

**Who found it.** A model tester of the chart's fixes, on a node.

**How it showed.** Two insulin orders said "Inject 10 units", one with the timing QAM and one with QHS. The chart showed one order, without a timing or a flag, from FHIR and from HL7. Methotrexate with the text "Take with food" lost its TQ1 of 6 tablets once a week.

**Cause.** `DosageTexts.formatStep` and `OrderDirections.formatDirections` take a text that contains the dose's number, or any text if there is no dose field, as the wording of the whole schedule. "Inject at 8 pm" thus also drops a dose of 8 units.

**Fix.** Both readers pass every structured part to `Directions.completeStep`, which omits only a part that the text has word for word. A dose without a unit is labelled, so no other number can stand for it. HL7 directions also gained what the leads named: TQ1-5, TQ1-6 without TQ1-3, TQ1-13, TQ1-14, the rate, RXR and RXE-21.

**Cost and stored data.** Directions can say a thing twice, as in "Take 2 daily (dose 2, once)". No release stored the dropped parts; see REP2.

**Test.** `FhirReaderTest#readsEveryPartOfADosage` and `#keepsTheScheduleThatADosageTextLacks`, `Hl7ReaderTest#readsEveryPartOfTheDirections` and `#keepsTheScheduleThatAnOrderTextLacks`. Two cases that expected the bare text now expect the schedule too.
