# ZC15: An indefinite order ended with the prescriber's duration

**Who found it:** a model tester, on a cluster.

**How it showed:** RXE-1 or the pharmacy's TQ1 said `INDEF`, and ORC-7 `D30`. The order ended after 30 days, so a potassium of 6.8 raised no alert.

**Cause:** `INDEF` counted as stating no time, so the next timing gave the end.

**Fix:** If the pharmacy's last timing is `INDEF`, no other gives an end. A timing that merely omits its end still takes the prescriber's.

**Cost:** None known.

**Test:** `withdrawal-histories.txt`. The tester's script, which has the same histories, was seen to fail before the fix.
