# JR7: An update without times made an ended stay outpatient

**Who found it:** A model tester saw it once on a node, and a model fixer repeated it in process. It was a regression from 0.4.0.

**How it showed:** After a discharge, an A08 had the stay's number, class `O` and no PV1-44. The inpatient stay vanished, without an item.

**Cause:** Every such update changed its visit's class, although it may only state the patient's present one.

**Fix:** Both classes stay effective, and are disputed. An A07, an update with the stay's start or end, and one of an open stay still change the class.

**Cost:** A sender that corrects an ended stay's class by an A08 without times needs a steward.

**Test:** `ReductionTest#reducesAVisit` and `Hl7ReaderTest#marksOnlyAnExplicitChangeAsACorrection`, both seen to fail.
