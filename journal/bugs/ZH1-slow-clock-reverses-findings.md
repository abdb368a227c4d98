# ZH1: The correction of a slow clock reversed two findings

**Who found it:** a model tester, on a pre-release build of 0.5.0. SYNC6's fix caused it.

**How it showed:** Under a clock that was 302 s slow, "not taking" and a later "taking" were charted in reverse, so `drug-allergy` was silent and unflagged.

**Cause:** A start over 5 minutes before the package moved up to its issue, and a later one within those 5 minutes stayed.

**Fix:** Every start that was read from the clock moves up, if `occurredAt` precedes the package too. [Those starts](WC5-slow-clock-gives-readings-one-start.md) keep the order of their actions.

**Rejected:** Moving it also when `occurredAt` follows the package would change a right clock's "measured a minute ago". So a client with a slow clock that states a start minutes before `occurredAt` can still get that order.

**Cost:** The upgrade also revises those findings of 0.4.0 that precede their package by under 5 minutes.

**Test:** `FindingReviewTest.aSlowClockKeepsTheOrderOfFindings`, seen failing without the fix.
