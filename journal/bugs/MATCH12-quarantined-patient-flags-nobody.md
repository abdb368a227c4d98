# MATCH12: A quarantined record of an unlinked patient flagged no member

**Who found it:** a model tester, on 0.4.0.

**How it showed:** The only record with the member's name, birth date and number was quarantined, and the member read as clear without the patient's results.

**Cause:** Nothing of a refused statement or a lookup was saved.

**Fix:** The description is kept as a *hint*, which can make the patient a candidate and links nobody. Readers send the purpose `hint` for a record that they
refuse. An open item of 0.4.0 gives its hint when it is replayed.

**Test:** `UnlinkedFactsTest.aDescriptionThatIsNotThePatientsOwnFlagsTheMember`, `CurrentDemographicsTest.anUnreadableMessageHintsAtItsPatient`.
