# NF4: An update of a pre-admission opened a stay

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** An A08 with class I and the expected time in PV1-44 gave an open inpatient stay.

**Cause:** The A05 was ignored, and any A08 with PV1-44 was evidence of a visit.

**Fix:** An A05 or A14 is a row of the visit's log. After it, an update without an end changes only a visit that an admission or an A06 has started. So does an A08 whose PV1-44 follows MSH-7.

**Cost:** If the A01 after an A05 is never sent, the stay appears only with its discharge. The event action `plan` is new.

**Test:** `withdrawal-histories.txt`, seen to fail.
