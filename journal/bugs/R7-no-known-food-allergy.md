# R7: "No known allergies" of one type retracted all

**Who found it:** a model tester.

**How it showed:** `NKA` of type `FA` removed a penicillin allergy.

**Cause:** The allergen type was not read, and an IAM was taken for a whole list.

**Fix:** Only an AL1 about drugs or all allergens replaces the list. An IAM sender must delete by action code. Stored retractions
stay.

**Test:** `RecordHistoriesTest`, "no known food allergy keeps a drug allergy".
