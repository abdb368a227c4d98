# HC10: With a fast sender's clock, a redelivered death undid its reversal

**Who found it.** A model tester, with recorded histories.

**How it showed.** The living member had no alerts.

**Cause.** The stored time was limited to the system time, and compared with an unlimited one.

**Fix.** The source's own times order its statements. One over a day ahead is quarantined, and so is a rightly dated change that a
statement still in the future would outrank.

**Test.** `StatementOrderTest#fastClockLetsNoRedeliveredDeathReturn`.
