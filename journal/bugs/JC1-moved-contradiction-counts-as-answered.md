# JC1: An affirmation counted as the answer to a contradiction that a later link or merge added

**Who found it:** a model tester, as a further case of [QH1](QH1-unseen-contradiction-counts-as-answered.md).

**How it showed:** A refutation arrived under an unlinked patient id, and a nurse then confirmed the allergy. After the link she dismissed the alert for that refutation. At the next visit she recorded the allergy again, and the critical alert stayed dismissed.

**Cause:** `Confirmations` took a fact for part of a package if its system time was earlier. A fact keeps that time when a link, merge or split moves it.

**Fix:** The contradiction's patient must also have belonged to the package's member at its issue.

**Limit:** The upgrade's check of 0.4.0's decisions has no directory. From engine version 6 it takes only an author's own contradiction for answered, which can reopen a few of those decisions needlessly.

**Cost:** None known.

**Test:** `FindingDecisionTest.anAffirmationDoesNotAnswerAContradictionThatALaterMergeAdds`, of which both cases that affirm before the merge were seen failing. `theUpgradeOpensAnAlertWhoseContradictionAMergeAdded` covers the upgrade.
