# K21: One revision was effective for two patients

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A result that was resent under the right patient stayed with the wrong one.

**Cause:** Only a higher revision moved a record.

**Fix:** The later MSH-7 moves it; a FHIR resource or a dated row flags both patients. **Open** for rows with only a numeric
revision: flagging them failed the core simulation, whose reference model has no items that the ledger opens.

**Test:** `RecordHistoriesTest`, "a resend under another patient moves a result"; `OpenFilingIssuesTest`.
