# REP13: Letters with a stroke did not match their plain forms

**Who found it:** a model tester, on 0.4.0.

**How it showed:** A search for Lucja Sorensen did not find Łucja Sørensen, and such a patient was no candidate.

**Cause:** Names were folded by Unicode decomposition, which these letters lack.

**Fix:** A member stores its name in plain letters too, and an unlinked patient gets it as a hint. The upgrade adds it to earlier members; earlier patients get theirs with
their next statement. Folding in the comparison itself would have changed the as-of answers of 0.4.0. A patient with such letters beside a member without them is
flagged as probable, and is linked automatically only if the spellings pass for typing errors.

**Test:** `PlainNameTest`.
