# NH9: A relative's result was filed as the patient's

**Who found it:** a model tester, as a lead; a model repeated it on a cluster.

**How it showed:** A potassium whose `focus` was a RelatedPerson became the subject's.

**Cause:** `Observation.focus` was not read.

**Fix:** Such a result states no fact. A focus on another Patient, or one with neither a reference nor a type, is quarantined. A focus on a device or condition changes nothing.

**Cost:** One that an earlier release stored stays until a later version arrives.

**Test:** `FhirElementsTest#aResultOfAnotherPersonIsNotThePatients`, seen to fail.
