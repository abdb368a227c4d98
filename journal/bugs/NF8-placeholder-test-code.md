# NF8: Results with one placeholder code replaced each other

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** `UNK^Sodium` replaced `UNK^Potassium` of the same order.

**Cause:** The record id had only OBX-3.1.

**Fix:** For a placeholder, it also has a hash of the alternate code or the text.

**Cost:** Such results have other ids than in 0.4.0 (WF1). A later report that adds the alternate code or omits the text is another result. A placeholder outside the list, such as a laboratory's own, still collides across messages.

**Test:** `withdrawal-histories.txt`, seen to fail.
