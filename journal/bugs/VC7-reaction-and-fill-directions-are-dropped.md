# VC7: An allergy's reaction and an HL7 fill's directions are dropped

**Who found it.** A model tester of the chart's fixes, on a node.

**How it showed.** A penicillin allergy with anaphylaxis and a later one with nausea showed as one item without a reaction. An RDS fill of warfarin lost "Take half a tablet daily". No section was flagged. The fixer had listed both as leads.

**Cause.** `ClinicalResources` reads no manifestation or criticality, `ListSegments` no reaction or severity, and `PharmacySegments` directions only for orders.

**Fix.** Open. Suggested: Store the reaction as the allergy's text value, and call `OrderDirections` for fills.

**Test.** Known issue: `FhirReaderTest#keepsTheReactionOfAnAllergy`, `Hl7ReaderTest#keepsTheDirectionsOfAFill`.
