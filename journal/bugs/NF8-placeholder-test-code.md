# NF8: Results with one placeholder code replaced each other

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** `UNK^Sodium` replaced `UNK^Potassium` of the same order.

**Cause:** The record id had only OBX-3.1.

**Fix:** For a known placeholder, it also has a hash of the alternate code or the text. Any other local code keeps its id, and the instance's label has those hashes. A report with another name is then another record, and is disputed with the first, which it may only rename. A correction or deletion prefers the record with its name.

**Cost:** Results with a known placeholder have other ids than in 0.4.0 (WF1). A final that rewords the name of a local code gets an item. A correction whose own original has not arrived still replaces the other test, and importing again does not separate what 0.4.0 replaced.

**Still open:** Under a known placeholder, a later report that adds the alternate code or omits the text is another result. Identifying those tests by the label alone was rejected on paper: every order with two of them would get an item.

**Test:** `withdrawal-histories.txt` and `hl7-histories.txt`, seen to fail. `OpenRecordIssuesTest` has the open part.
