# R19: A known second identifier did not find its patient

**Who found it:** a model tester, as a lead.

**How it showed:** A result stayed unlinked if its known identifier had type `MB`, or the name was a nickname. The member was
clear.

**Cause:** Such types were dropped, and a further identifier without a known authority needs an equal name.

**Fix:** A health plan's number counts when the demographics confirm it. With an equal birth date and another name, which may be a
twin, the record is quarantined and names the member.

**Test:** `DisputedRecordTest.aSecondIdentifierFindsItsMemberOrFlagsIt`.
