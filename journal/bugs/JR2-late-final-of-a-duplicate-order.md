# JR2: A final that arrives after the cancellation of a pending result is lost

**Who found it:** A model tester saw it once on a node, also in 0.4.0, and a model fixer repeated it in process. It is the cost that [WF2](WF2-duplicate-order-in-orc-2.md) names.

**How it showed:** A duplicate order's result was pending and then cancelled. The other order's final arrived afterwards, with an OBR-22 before the cancellation's, and had no effect. No item opened.

**Cause:** Both orders' reports are versions of one record. The cancellation rightly withdrew the pending one, and its stored revision outranks the final. `GroupCancellations` does not decide again for a record that it has withdrawn, so a late final also loses to a cancellation by ORC alone ([JR6](JR6-order-control-withdraws-a-final.md)).

**Why it is open:** No code was tried. A stored retraction cannot be removed, so the final would need a derived revision above it. That also outranks the final's own correction or deletion if its OBR-22 precedes the cancellation's, which trades a lost result for a wrong one. The placer's number in the id would double the result when both orders report it.

**Test:** `AmbiguousWithdrawalTest#aLateFinalOutlastsTheCancellationOfADuplicateRequest`, expected to fail.
