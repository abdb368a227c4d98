# LE2: A message with the time of the ending before it was dropped

**Who found it:** a model tester.

**How it showed:** A deletion and a new eGFR of 24 had one MSH-7. The result was acknowledged, had no effect and opened no item. So it was with a hold and its release, a
cancelled and a new order or fill, a deleted and an added allergy, and an A13 and an A03.

**Cause:** Within one second, revisions rank by status. Only a repeated OBR-22 or ORC-9 made the ledger doubt that order.

**Fix:** A version that is no redelivery, and arrives after a higher-ranked one of its second, is quarantined. It is not applied, because a change that its cancellation
overtook gives the same input. A record's only content is what the ending refers to, so it opens no item. Within one message the order is known: an `NW` follows a stop, and an
added allergy its deletion.

**Test:** `RecordHistoriesTest`, the cases "in the second of" and "in its message".
