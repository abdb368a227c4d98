# REP2, REP3, REP4: Directions were read in part

**Who found it.** A model tester of 0.4.0.

**How it showed.** Of two insulin orders with structured doses, the chart showed one, without a dose. "As needed" and steps of a taper were missing or reversed, and warfarin's directions ended at an ampersand.

**Cause.** The readers took only `Dosage.text` and the first subcomponent of RXE-7.

**Fix.** `DosageTexts` and `OrderDirections` write each step in order, with the dose, timing and limits that its text lacks. In HL7's texts and displays, a delimiter is a character.

**Cost and stored data.** Stored facts do not reveal what 0.4.0 dropped. Importing the record again completes the stored fact (`EarlierTexts`, `TextsAfterUpgradeTest`), which costs an upgraded source a read of each imported record's revisions.

**Test.** `FhirReaderTest#readsEveryPartOfADosage`, `Hl7ReaderTest#readsEveryPartOfTheDirections` and `#keepsUnescapedDelimitersInTexts`.

`UndetectedEarlierDataTest` shows, as a known issue, what the upgrade can neither correct nor flag.
