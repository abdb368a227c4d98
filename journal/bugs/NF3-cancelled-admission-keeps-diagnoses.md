# NF3: A cancelled admission kept its diagnoses, unflagged

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** After an A11, the heart failure of an admission that was entered for the wrong patient still fed the rules.

**Cause:** The A11 reached only the visit's log.

**Fix:** The message does not say whether the admission was an error, or an emergency visit with those diagnoses goes on. So the A11 disputes the visit's diagnoses that a rule may read, until a later message states them again.

**Cost:** An item for such an A11. The event action `dispute` is new.

**Test:** `withdrawal-histories.txt`, seen to fail.
