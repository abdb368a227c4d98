# R14: A date-only result lost to any timed one of its day

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Potassium 6.8 without a time was hidden by 4.6 at 06:00.

**Cause.** `latest`, `since` and `hoursBefore` compared first instants.

**Fix.** Beside a time, a date may be any instant of its day, so both results are the latest. An alert can thus outlast a normal
repeat on that day, which shows as contradicting.

**Test.** `BundledRulesTest`, the cases under "Beside a time".
