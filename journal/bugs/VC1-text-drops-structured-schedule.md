# VC1: A text without a schedule drops the structured schedule

**Who found it.** A model tester of the chart's fixes, on a node.

**How it showed.** Two insulin orders said "Inject 10 units", one with the timing QAM and one with QHS. The chart showed one order, without a timing or a flag, from FHIR and from HL7. Methotrexate with the text "Take with food" lost its TQ1 of 6 tablets once a week.

**Cause.** `DosageTexts.formatStep` and `OrderDirections.formatDirections` take a text that contains the dose's number, or any text if there is no dose field, as the wording of the whole schedule. "Inject at 8 pm" thus also drops a dose of 8 units.

**Fix.** Open. Suggested: Remove `statesDose`, and let `Directions.completeStep` add each part that the text lacks. The cases that expect a bare "Take 2 daily" and "1 every 4 hours (as needed)" then change.

**Test.** Known issue: `FhirReaderTest#keepsTheScheduleThatADosageTextLacks`, `Hl7ReaderTest#keepsTheScheduleThatAnOrderTextLacks`.
