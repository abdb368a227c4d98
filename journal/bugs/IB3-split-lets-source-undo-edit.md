# IB3: After an undone merge, a source's unchanged value replaced a steward's edit

**Who found it.** A model, with a seeded test of repeated merges and splits.

**How it showed.** The birth date returned to the one that the steward had corrected.

**Cause.** The split forgot the statements of a source that contradicted the target, so its next one counted as a first
correction.

**Fix.** They are kept if they agree with any former version of the member that brought the identifier.

**Test.** `RepeatedSplitTest`.
