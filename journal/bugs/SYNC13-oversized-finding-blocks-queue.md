# SYNC13: An oversized finding blocked the queue

**Who found it:** a model tester.

**How it showed:** After `recordFinding` with 9 MB of text, every sync got 413. A decision without a kind was stored, and then failed every sync.

**Cause:** Only the texts of decisions were checked.

**Fix:** The Java tablet refuses a finding over 64 KiB and a missing kind. It also replaces unpaired surrogates, which a compact sync and a relay sent differently.

**Test:** `TabletTest.refusesActionsThatWouldBlockTheQueue`.
