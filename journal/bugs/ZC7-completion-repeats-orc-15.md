# ZC7: A completion that repeated ORC-15 ended its order early

**Who found it:** a model tester, on a cluster.

**How it showed:** An order of 90 days ago that was completed yesterday ended 60 days ago, so a potassium of 6.8 raised no alert.

**Cause:** The fix of FEED16 detected only a repeated ORC-9.

**Fix:** A row keeps both times. An ending whose ORC-15, else ORC-9, repeats either takes effect with its message.

**Cost:** A discontinuation that is deliberately dated back to the order's own ORC-15 ends it only with its message.

**Test:** `withdrawal-histories.txt`, seen to fail.
