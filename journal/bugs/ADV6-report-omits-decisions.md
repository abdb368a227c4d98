# ADV6, ADV11: The decision report omitted reasons and decisions without saying so

**Who found it.** A model tester of 0.4.0.

**How it showed.** No reason of a dismissal through CDS Hooks was counted. After an upgrade from 0.3.0, no earlier decision was.

**Cause.** A card's reason is stored with its system, and was compared as a whole. The report reads the feed, which starts with 0.4.0.

**Fix.** The card's reasons are counted for dismissals from engine version 5 on, `dataIncorrect` as `wrongData`. Earlier ones are not recounted, because the stored totals also serve earlier answers. A report that starts before the feed has `countedFrom`.

**Test.** `WorklistTest#theReasonsOfACardAreCounted`, `#anUpgradeKeepsTheOrderAndSaysFromWhenDecisionsCount`.
