# VF2: A patient who is linked under a wrapped id gets no further rows

**Who found it:** a model tester, who compared 0.4.0 with the fix of [CA13](CA12-spreadsheet-texts-as-ids.md).

**How it showed:** A source writes `'0123`, and its patient is linked under that id, as 0.4.0 required. A new fill went to the unlinked patient `0123`, and the rule was clear without a flag.
Importing a file of 0.4.0 again disputed its records, because they then had one revision for two patients.

**Cause:** `Cell.requirePatientId` removes the wrapper without knowing which id is linked.

**Fix:** `WrappedIds` looks up both forms for each batch, and keeps the id as it was sent if that is linked. If neither is, the rows wait under the bare id, and a latent item opens if the wrapped one is linked later.

**Test:** `WrappedIdTest`.

**Cost:** For a source that writes wrappers, one more request for each batch, and one latent item for each unlinked patient.
