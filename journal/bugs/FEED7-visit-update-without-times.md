# FEED7: An update of a visit without its times was dropped

**Who found it:** a model tester.

**How it showed:** An A06, A07 or A08 with a blank PV1-44 lost its change of class or disposition.

**Cause:** The reader archived it, because it is no evidence of a visit.

**Fix:** It is sent as a `mention`, which `VisitReducer` applies to a visit that exists and otherwise keeps in the log. As an ordinary change it would have disputed every patient update that repeats an unknown visit number.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`.

**Stored by 0.4.0:** Such messages are among the archived ones, and can be imported again.
