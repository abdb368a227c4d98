# JR6: ORC-1 `OC` without OBR-25 withdrew a final result

**Who found it:** A model tester saw it once on a node, and a model fixer repeated it in process. It was a regression from 0.4.0.

**How it showed:** A final potassium vanished, without an item, after a message that only cancelled its order.

**Cause:** The fix of [NF2](NF2-order-control-in-a-result.md) read such an ORC like OBR-25 `X`. In HL7's table 0119 a cancellation only asks that a service is not done, and in table 0123 only a correction changes a final.

**Fix:** The reader gives that cancellation the role `provisional`, unless an OBX withdraws a result too. It withdraws pending and preliminary results, and disputes a final or corrected one that was sent before it.

**Cost:** A laboratory that withdraws finals by ORC alone needs a steward for each. [JR2](JR2-late-final-of-a-duplicate-order.md) remains.

**Test:** `AmbiguousWithdrawalTest#theCancellationOfARequestDisputesAnEarlierFinal` and `Hl7ReaderTest#marksOnlyAnExplicitChangeAsACorrection`, both seen to fail.
