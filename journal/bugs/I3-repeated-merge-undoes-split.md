# I3: A repeated merge undid a steward's split (also L8)

**Who found it.** A model tester, on 0.2.0.

**How it showed.** An A40 for patients who already shared a member changed nothing. After a split, importing it again merged them.

**Cause.** An event was known only by the change that it caused.

**Fix.** Every event updates its pair's row in `PATIENT_PAIRS`, which costs one catalog row per pair. Pairs without a row are
inferred from the change ids of earlier releases; their events without effect were never stored, and apply once if they are
imported again.

**Test.** `IdentityEventTest#repeatedMergeWithoutEffectDoesNotUndoASplit`, `#unlinkDoesNotUndoAMergeOfLinkedPatients`,
`#linkThatArrivesAfterItsUnlinkIsOutdated`.
