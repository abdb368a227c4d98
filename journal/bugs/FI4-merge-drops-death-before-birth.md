# FI4: A merge with a person who died before the survivor's birth flagged nobody

**Who found it:** a model reviewer, by reading 0.4.0.

**How it showed:** A mother who died in 1957 was merged into her daughter, who was born in 1958. The death was dropped, and the daughter kept her mother's facts, unflagged.

**Cause:** The impossible date was ignored, although it shows that the two are different people or that a date is wrong.

**Fix:** The merge opens an item that flags the survivor. Such merges of earlier releases get none.

**Test:** `MergedMemberTest.aMergedMemberWhoDiedBeforeTheSurvivorsBirthFlagsIt`.
