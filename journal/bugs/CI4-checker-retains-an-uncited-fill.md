# CI4: The checker retained a fill that nothing cited

**Who found it:** a model, in one run of `RandomHistoryTest` on a clock that another test had advanced.

**How it showed:** 16 violations for one member. One revision had a fill and a palliative diagnosis as variants, and `opioid-benzodiazepine` cited the diagnosis as contradicting.

**Cause:** Evidence names a revision, so the model kept the expired fill for a late pharmacy, as if it had been cited. The product rightly did not.

**Fix:** Where a contradicting revision also has a variant that is no fill, the model permits both outcomes, as it already did for supporting ones.

**Cost:** The checker accepts one more outcome for such revisions.

**Test:** The recorded history has no violation now. It is too large to keep, so no test repeats it.
