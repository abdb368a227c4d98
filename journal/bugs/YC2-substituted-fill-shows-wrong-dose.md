# YC2: A fill of another strength showed the directions of its RXE

**Who found it.** A model tester of the fix for VC7, on a node. Release 0.4.0 gave a fill no directions.

**How it showed.** An RXE for two tablets of warfarin 2.5 mg was dispensed as 5 mg. The chart read "warfarin 5 MG", "Take 2 tablets daily", which is twice the dose.

**Cause.** `PharmacySegments.formatFillDirections` named the ordered drug only for an RXO.

**Fix.** Directions start with "Ordered as" and the ordered drug whenever its code is not the fill's, for RXE and RXO alike.

**Cost and stored data.** The prefix also appears if two codes name one product. No release stored such directions.

**Test.** `Hl7ReaderTest#namesTheDrugOfAFillsDirectionsIfAnotherWasOrdered`.
