# FEED16: A completion ended an order too early

**Who found it:** a model tester.

**How it showed:** A completion that repeated the first ORC-9, or lacked the RXE with the refills, ended a current order months early.

**Cause:** The reader computed the end from that message alone.

**Fix:** Rows state their ORC-9 and their supply. `OrderReducer` moves an ending that repeats an earlier ORC-9 to its message's time, adds the order's refills, and keeps a stated end. Always using the message's time was rejected: a backfill would make every old order current.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`.

**Stored by 0.4.0:** Its rows have neither field. Sending the order and its ending again corrects the end.
