# VC6: Importing again after the upgrade duplicates a cut text

**Who found it.** A model tester of the chart's fixes, on a node.

**How it showed.** 0.4.0 stored the OBX text "3 & clumps" as the number 3, and the AL1 text "Sulfa & penicillin" as "Sulfa". After the upgrade and an import of the same messages, the chart had both readings of each, unflagged. A potassium sent as the text `6.8^H` also got a second, unusable variant.

**Cause.** `EarlierTexts.mayHaveSameInput` compares `value`, which the longer text lacks. For the allergy, probably `ListSegments.createInstance`, whose instance depends on the display; that was not traced.

**Fix.** Open. Suggested: Accept a stored number that starts the row's text. Match an allergy's instance by the former display too.

**Test.** Known issue: `TextsAfterUpgradeTest#completesATextThatWasStoredAsItsLeadingNumber`. The allergy has no test.
