# NH10: A CDS Hooks card undercounted its evidence

**Who found it:** a model tester, as a lead; a model repeated it on an in-process node.

**How it showed:** Of 2,001 facts, a card showed 20 "and 1163 more".

**Cause:** It left out those that the version only counts, past 128 KiB.

**Fix:** It adds them, as the API and the tablets do.

**Cost:** None known.

**Test:** `CdsHooksTest#aDevicesCardCountsTheEvidenceThatItOmits`, seen to fail.
