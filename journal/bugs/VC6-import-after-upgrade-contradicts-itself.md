# VC6, FC1: Importing again after the upgrade duplicates a cut text

**Who found it.** A model tester of the chart's fixes, on a node.

**How it showed.** 0.4.0 stored the OBX text "3 & clumps" as the number 3, and the AL1 text "Sulfa & penicillin" as "Sulfa". After the upgrade and an import of the same messages, the chart had both readings of each, unflagged. A potassium sent as the text `6.8^H` also got a second, unusable variant.

**Cause.** `EarlierTexts.mayHaveSameInput` compares `value`, which the longer text lacks. For the allergy, probably `ListSegments.createInstance`, whose instance depends on the display; that was not traced.

**Fix.** `EarlierTexts` accepts a stored number that starts the row's text, and a stored allergen whose words the row's display contains. A number before a caret and a word, as in `6.8^H`, is read as that number again.

A comparison of 39 inputs, imported by 0.4.0 and then again, with their first import by this release found four more faults (FC1):

| Fault | Fix |
|---|---|
| Every HL7 order with ORC-9 and fuller directions was disputed, because its event now has a transaction time | `EarlierTexts.mayHaveSameEvent` ignores what 0.4.0 did not store. |
| Two AL1 that 0.4.0 read alike were disputed | `SentRows.replacePartialReading` gives each its own index in the message. |
| The fuller reading of a result that a steward had withdrawn became effective | `RecordHistory` extends the withdrawal to it. |
| Versions that 0.4.0 read alike counted as a resend, so the latest stayed incomplete | `ResentRows` matches a row only with a revision at least as high. |

**Cost and stored data.** Stored facts do not reveal what 0.4.0 dropped, so nothing flags them. Two of the inputs still differ. A result that was reissued after a deletion, without OBR-22, keeps its earlier texts. An undated FHIR resource whose dispute a steward had resolved gets a new item.

**Test.** `PartialReadingsTest`, `TextsAfterUpgradeTest#completesATextThatWasStoredAsItsLeadingNumber`, `Hl7ReaderTest#readsTheNumberBeforeAFlagInAText`.
