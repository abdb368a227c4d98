# JR3: A laboratory's serial preliminary values with one OBR-7 replace each other

**Who found it:** A model tester saw it once on a node, also in 0.4.0, and a model fixer repeated it in process.

**How it showed:** Two preliminary potassium values had one OBR-3 and OBR-7, and different OBX-14. Only the second stayed, without an item.

**Cause:** In a `lab` source, one OBR-7 means one specimen, whose later report replaces the earlier.

**Why it is open:** The successive counts of a culture have the same fields. Keeping such values apart was tried for ZC9, and left a preliminary count beside its final, with an item on ordinary input ([WF5](WF5-preliminary-numbers-stay.md)). Nothing further was tried. The values stay apart if each has its own OBR-7, or if the source has another kind.

**Test:** `AmbiguousWithdrawalTest#aLaboratorysSerialPreliminaryValuesOfOneOrderTimeStay`, expected to fail.
