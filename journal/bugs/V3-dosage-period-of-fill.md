# V3: A fill's dosage period was ignored

**Who found it:** a model tester.

**How it showed:** An 84-day fill counted for 30 days.

**Cause:** Only `daysSupply` was read.

**Fix:** The dosage, an HL7 order without refills, or a row's `validTo` gives a missing supply.

**Test:** `RecordHistoriesTest`, "a partial fill lasts as long as its dosage"; `DelimitedValuesTest`.
