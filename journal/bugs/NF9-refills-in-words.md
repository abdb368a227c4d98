# NF9: Refills in words quarantined their order

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** RXE-12 `ONE` kept the order out of the chart, with an item.

**Cause:** Only numbers were read.

**Fix:** `ZERO` to `TWELVE`, `AS NEEDED` and a trailing `REFILLS` are read.

**Cost:** None known.

**Test:** `withdrawal-histories.txt`, seen to fail.
