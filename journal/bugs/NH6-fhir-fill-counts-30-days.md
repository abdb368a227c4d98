# NH6: A FHIR fill of 90 days counted 30

**Who found it:** a model tester, as a lead; a model repeated it on a cluster.

**How it showed:** The supply was in a claim's `valueString`, in Blue Button's `days_suply_num` extension, or followed from 90 tablets at one a day.

**Cause:** Only a quantity in `supportingInfo`, `daysSupply` and the dosage's bounds were read.

**Fix:** All three are read, and an unreadable text is quarantined. A quantity is divided only by one fixed schedule in its own unit, as in HL7. After an upgrade, importing the fill again completes the stored one.

**Cost:** None known.

**Test:** `FhirElementsTest#aClaimsSupplyIsReadOrRefused` and `aFixedDoseDividesAFillsQuantity`, seen to fail.
