# QC5: A chart showed a part of an order's directions as the whole

**Who found it:** a model tester, on a cluster.

**How it showed:** A warfarin taper read `2 TAB QD; 1 TAB QD`, without its dates. RXO-7 beside an RXE, the text of a local TQ1-3, and the daily total of a drug that is taken as needed were missing.

**Cause:** `OrderDirections` read none of those fields.

**Fix:** Several steps have their dates, RXO-7 stands in for a blank RXE-7, and the other two are added.

**Cost:** None known.

**Test:** `Hl7ReaderTest#readsEveryPartOfTheDirections`. The tester's script failed before the fix, and passes.
