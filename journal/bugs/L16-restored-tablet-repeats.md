# A twice restored tablet repeated a decision

**Who found it:** a model tester.

**How it showed:** It was applied under two numbers.

**Cause:** Renumbering jumped past the number under which it was saved.

**Fix:** Both tablets try each used number, at one request and one write each.

**Test:** `TabletTest.anActionThatWasSavedUnderALaterSequenceIsNotSavedAgain`; on a real node, `RestoredClientTest.aTabletThatIsRestoredTwiceRepeatsNoDecision`.
