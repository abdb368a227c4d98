# VC8: A resolved condition ends at its last update, and turns a rule off

**Who found it.** A model tester of the chart's fixes, on a node. It is a regression against 0.4.0.

**How it showed.** A FHIR Condition for hospice had its onset five years ago, the status `resolved`, no abatement, and a `lastUpdated` of ten days ago. With oxycodone and a benzodiazepine, the rule was clear and unflagged. 0.4.0 gave the critical alert.

**Cause.** `ResourceFacts.findEnd` stores `lastUpdated` as `validTo`. That only meant "ended" until `overlapping` counted windows from it. By the code, it also affects bleeds, dialysis and palliative care, and facts that 0.4.0 stored.

**Fix.** Open. Suggested: Give such an end the qualifier `inferredEnd`, and make `TimeFilters.selectOverlapping` unknown if only that end is in the window.

**Test.** Known issue: `FhirReaderTest#theLastUpdateOfAResolvedConditionIsNotItsStatedEnd`.
