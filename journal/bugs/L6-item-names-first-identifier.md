# An item named only the first identifier

**Who found it:** a model tester.

**How it showed:** The member behind the second identifier of PID-3 was not flagged.

**Cause:** The look-up had neither the other identifiers nor the demographics.

**Fix:** It has both. If it finds no member or a contradiction, each identifier's member is named, which can flag a stranger with an equal number.

**Test:** `QuarantineItemTest.anUndecodableMessageNamesTheMemberOfItsSecondIdentifier`.
