# QF2: An update of a pre-admission opened a stay without a flag

**Who found it:** a model tester, as a lead; a model fixer repeated it.

**How it showed:** An A08 of class I with a past PV1-44 gave an open stay, if the A05 had no PV1-44 or an A08 had postponed it.

**Cause:** Since WF4, only the A05's own time counted as expected.

**Fix:** A time that an update states in advance is expected too. After an A05 without a time, the input does not tell an expected time from the actual one, so the stay is effective and disputed until an admission or a discharge.

**Cost:** An item for a sender that omits both that time and the A01.

**Test:** `hl7-histories.txt`. Its cases were seen to fail on a node before the fix.
