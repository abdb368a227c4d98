# A replayed claim line lost the facts of its claim

**Who found it:** a model tester.

**How it showed:** The replay loaded the line's procedure, without the diagnoses and the stay, and resolved the item.

**Cause:** The fix of TA12 translated a record twice, and the translator took the second time for the claim's next line. A row whose patient id is an alias was translated twice too.

**Fix:** A row keeps what earlier rows contributed to its first translation, so every later one is equal.

**Test:** `QuarantineItemTest.aReplayedClaimLineKeepsTheFactsOfItsClaim`, `DelimitedReaderTest.aRowMeansTheSameWhenItIsTranslatedAgain`.
