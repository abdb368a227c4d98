# MATCH7: A search missed an incomplete last word in a name of three words

**Who found it:** a model tester, on 0.4.0.

**How it showed:** "Odile Tarr" did not find Odile Tarrow Quennell.

**Cause:** The index has most pairs of words in one order, and a key's first word must be complete.

**Fix:** The search lists the indexed words that complete the last one, and reads each one's range, at one seek per word.

**Test:** `CandidateTest.aSearchFindsAnIncompleteWordOfALongName`.
