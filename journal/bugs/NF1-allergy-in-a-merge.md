# NF1: An allergy in an A40 was dropped

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** An AL1 after the MRG gave no fact and no item.

**Cause:** `MessageTranslator` read only the patients of a merge, a link or an unlink.

**Fix:** Their other segments are read too. Such a list may be that of one id alone, so its omissions and "no known allergy" withdraw nothing.

**Cost:** None known. Import such messages again.

**Test:** `withdrawal-histories.txt`, seen to fail.
