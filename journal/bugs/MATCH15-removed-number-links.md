# MATCH15, MATCH17: A removed number still linked

**Who found it:** a model tester, on 0.4.0.

**How it showed:** After a steward's `removeNumbers` (MATCH15), or a source's next version without the number (MATCH17), records were linked by it.

**Cause:** A removal took only the member's own copy, and a source had no way to remove a number.

**Fix:** The member stores the removed number, which hides its patients' copies too. A statement can have `removeNumbers`. Readers send it for a Patient
resource that is not `SUBSETTED`, for a patient's own delimited row, and for a null PID-19 in an update. A masked number removes none. Numbers that were
deleted under 0.4.0 go when the source sends the patient again.

**Failed attempt:** The refused Patient's item named only encounters, so the linked results stayed unflagged. The ledger now opens the link's item itself, and the
record's item takes over its types.

**Test:** `LinkOrderTest.aNumberThatAStewardRemovedLinksNobody` and `aNumberThatItsSourceRemovedNeitherKeepsNorMakesALink`; `CurrentDemographicsTest`.

`UndetectedEarlierDataTest` shows, as a known issue, what the upgrade can neither correct nor flag.
