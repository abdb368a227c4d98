# HA2: Each redelivery of a row past a chart limit was listed again

**Who found it.** A model tester, on 0.2.0.

**How it showed.** `quarantined-facts` had it three times.

**Cause.** Refused rows were keyed by system time, and are not in the chart's fingerprints.

**Fix.** Engine 3 stores a digest of each refused arrival, and looks it up. Rows that 0.2.0 refused have none, and are listed once
more.

**Test.** `MovedFactsReadTest#redeliveredRowPastTheLimitIsQuarantinedOnce`.
