# FEED6: A denial of hemolysis counted as hemolysis

**Who found it.** A model tester of 0.4.0.

**How it showed.** "No visible hemolysis" was listed as evidence against a critical potassium. An order's comment was not read.

**Cause.** Any mention counted, unless one of four words came directly before it.

**Fix.** `Hemolysis` accepts only a clause that consists of affirming words, in a sentence without a denial. An unknown wording adds no evidence. Comments on the order count too.

**Cost and stored data.** Stored facts do not reveal what 0.4.0 dropped. Importing the record again completes the stored fact (`EarlierTexts`, `TextsAfterUpgradeTest`), which costs an upgraded source a read of each imported record's revisions.

**Test.** `Hl7ReaderTest#onlyAnAffirmationMarksAResultAsHemolyzed`.

`UndetectedEarlierDataTest` shows, as a known issue, what the upgrade can neither correct nor flag.
