# QC1: A wrong-patient report with another time did nothing

**Who found it:** a model tester, on a cluster. It was a regression from 0.4.0.

**How it showed:** A potassium of 6.8 stayed effective without an item after OBX-11 `W` with its own OBX-14, with only a date, or without a time 10 days later. As in 0.4.0, a `W` under another OBR-4 was silent too.

**Cause:** Only a deletion that found no result disputed those that it may mean.

**Fix:** A `W` does so too, for its own patient's results only. An `X` under another OBR-4 still changes nothing, because a panel often cancels a test that another one has reported.

**Cost:** None known.

**Test:** `hl7-histories.txt`, seen to fail. The tester's script passes.
