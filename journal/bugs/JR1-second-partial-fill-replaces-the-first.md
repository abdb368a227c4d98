# JR1: A second partial fill of one day replaces the first

**Who found it:** A model tester saw it once on a node, also in 0.4.0, and a model fixer repeated it in process.

**How it showed:** Two RDS messages of one day had the same RXD-7, RXD-1 and drug, with 56 and 4 tablets. Only the 4 stayed, without an item.

**Cause:** Those fields and the date are the fill's id, so the second message is a later version.

**Why it is open:** HL7 raises RXD-1 with each issuance, so an equal one names the same fill, and a sender that follows it loses nothing. For one that does not, the message equals a restated fill with another time and amount. No code was tried. The time of day in the id would double every restated fill, and every fill that 0.4.0 stored on a repeated import. A dispute needs a second effective record, which needs instances for fills and a way for reversals to find them.

**Test:** `AmbiguousWithdrawalTest#aSecondFillOfOneCounterAndDayKeepsTheFirst`, expected to fail.
