# ZC6: Susceptibilities lost their organism

**Who found it:** a model tester, on a cluster.

**How it showed:** Under the short name "Bacteria Ur Cult", no result named its organism. After a susceptibility with "Isolate" in its name, others read "For E. coli / >=32".

**Cause:** The fix of YC3 narrowed the names of tests that give an organism, and kept every match.

**Fix:** "Cult" and "Cx" count. A susceptibility whose value is a number or a grade does not.

**Cost:** None known.

**Test:** `Hl7ReaderTest#keepsWhatQualifiesAFact`, seen to fail.
