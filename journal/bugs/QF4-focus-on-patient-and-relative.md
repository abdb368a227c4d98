# QF4: A result about the patient and a relative was dropped

**Who found it:** a model tester, as a lead; a model fixer repeated it.

**How it showed:** An Observation whose `focus` has both stated no fact, and opened no item.

**Cause:** Any relative in `focus` made the result that person's.

**Fix:** It is quarantined, like one whose focus is uncertain.

**Cost:** None known.

**Test:** `FhirElementsTest#aResultOfAnotherPersonIsNotThePatients` and `fhir-histories.txt`, seen to fail on a node.
