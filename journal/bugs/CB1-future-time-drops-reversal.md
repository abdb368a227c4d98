# CB1: A death dated minutes ahead silently outranked its reversal

**Who found it.** A model tester, on the fix of HC10.

**How it showed.** The living member had no alerts. A regression from the fix of HC10.

**Cause.** The order counted as doubtful only while the stored time was over five minutes ahead.

**Fix.** The arrival of a statement that is over a minute ahead is stored. A change dated between that arrival and its time is
quarantined, whenever it arrives.

**Why it stays flagged:** If both messages have the same fast clock, the reversal is the older one, delivered late. If only the death's time was
wrong, it is the newer. The messages and their arrivals are the same in both.

**Second reading.** A second model, which did not write the fix, confirmed the ambiguity. The ledger knows only that the death was recorded before its
arrival. A reversal whose time lies between that arrival and the death's stated time is older on the same fast clock and newer on a correct one. A
backlog hides which, because its arrival is later in both cases.

**Test.** `StatementOrderTest#reversalThatASlightlyFutureDeathOutranksNeedsASteward`.
