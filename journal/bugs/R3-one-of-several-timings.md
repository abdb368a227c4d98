# R3: Only one of several timings was read

**Who found it:** a model tester.

**How it showed:** An oxycodone taper was not current until its last step, and a claim gave each item the first supply.

**Cause:** Each translator picked the first or the last timing.

**Fix:** `Course` combines sequential and concurrent steps into one interval for TQ1, the older TQ fields and FHIR dosages. A gap
between steps counts as taken. A claim item takes the supply that its `informationSequence` names; several unassigned ones are
quarantined. A record per step was rejected, because a cancellation would miss stored ids.

**Test:** `RecordHistoriesTest`, the cases on tapers, steps, dosages and claim items.

**Since 0.4.0:** fixed, and the tests replaced, as [fhir-meaning](../fhir-meaning.md) describes.
