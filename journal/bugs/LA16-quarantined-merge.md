# A quarantined merge flagged one rule

**Who found it:** a model tester.

**How it showed:** A critical alert that the merge would raise read as clear.

**Cause:** Its item had only the type `encounter`.

**Fix:** An identity event has every type.

**Test:** `QuarantineItemTest.aMergeThatNeedsAStewardMayStateAnyType`.
