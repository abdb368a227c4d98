# CB2: A death redelivered under a merged-away id undid its reversal

**Who found it.** A model tester, on the fix of HC1.

**How it showed.** The source had reversed it under the survivor's id.

**Cause.** The reversal withdrew the retired id's report without recording its time there.

**Fix.** It records it for every id that the source has merged with the patient.

**Test.** `StatementOrderTest#redeliveryUnderARetiredIdRestoresNoDeath`.
