# R11: Drugs in unread segments were dropped

**Who found it:** a model tester.

**How it showed:** Ampicillin in an RXC, morphine as an ingredient and an RXE in an A08 raised no alert.

**Cause:** Unknown segments and elements were skipped.

**Fix:** Ingredients are further codings of a fact with the qualifier `mixture`, so changes and cancellations cover them.
Misplaced drug segments, RXA, RXG and PRB are quarantined.

**Test:** `RecordHistoriesTest`, the cases on components, ingredients and the order in an ADT message.
