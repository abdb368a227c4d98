# The feeds' wrong answers in 0.5.0

Models found them, in an audit, a new user's trial and earlier tests. The entries of the single ids describe them as they were in 0.5.0.

| Id | Fix | Cost | Test |
|---|---|---|---|
| USE1 | [Security labels](../security-labels.md) | | `SecurityLabelsTest`, `ImportedChartTest`, `RecordHistoriesTest` |
| USE3 | A command creates its source with the scope `pending`. The catalog sets `all` in the entry of the first fact or watermark, so a kill or a later import with `--url` needs no second step. | A roster alone leaves its source `pending`. | `FailedImportTest` |
| USE4 | A mapping's unknown key is named with the allowed ones. | | `DelimitedValuesTest` |
| AUD4 | A document is a result without a usable value. A quarantine item was rejected on paper: a feed of reports would need a steward for each message. | Under a local code it is unknown until a code map names or ignores it. A DiagnosticReport that later gains results keeps this fact. | `record-histories.txt`, `ImportedChartTest` |
| JF4 | An A02 or A07 states that its visit has begun. | | `record-histories.txt` |
| JF2 | A new record is disputed with the one that it would have replaced but for its name. So is a result whose reworded deletion arrived first. | A rewording still needs a steward. | `withdrawal-histories.txt` |
| NF8 | A placeholder's report finds the result that shares a name with it, and is disputed if no name tells. | | `withdrawal-histories.txt` |
| QC4 | The claim that an identifier retracted is restored and disputed when a second one has it. One over 7 days from its replacement is disputed at once, since the other may never arrive. | A date that is corrected by more needs a steward. | `ClaimReplacementTest` |
| Lead: a replacement is entered in error | Its prior claim is restored and disputed, in every order of arrival. | That version must still name it. | `ClaimReplacementTest` |
| Lead: an end beside `INDEF` | A change with both is loaded without an end, and flagged. | Also if it only repeats the prescriber's first end date. | `record-histories.txt` |
| Lead: 0.4.0 applied a deletion of another time | Its resend restores and disputes the result. | | `ReadingsAfterUpgradeTest` |
| HB4 | A `fullUrl` resolves within the import. A UUID from another one names the claim with that id, and otherwise disputes those of its date. | | `ClaimReplacementTest` |
| JR4 | The resend of a dated result marks its record, which no undated row then retracts, and restores it if one has. Disputing instead would flag every undated weight of a repeated import. | A dated result that is not sent again can still lose its time to an equal undated one. | `PartialReadingsTest` |
| JR1 | Two unmarked fills of one id with other times and supplies are disputed. | The amount is not stored, so fills without a supply are not compared. | `withdrawal-histories.txt` |
| JR2 | A cancellation that withdrew a pending result is decided again for a late final. | | `withdrawal-histories.txt` |
| JR3 | Preliminary numbers of a test that a rule reads are separate records if OBX-14 differs. | They are disputed. | `AmbiguousWithdrawalTest` |
| NH3 | Omitted components are disputed if the directory cannot retract them. | An Observation's repeat in a claims source reads its chart. | `withdrawal-histories.txt`, `ClaimReplacementTest` |
| HB1 | A unit's text replaces an opaque code. Always taking the text was rejected: `mmol/L^millimoles/liter^L` is common. | | `Hl7ResultTextsTest` |
| HB2, HB3 | The chart orders components by their numbers, and lists no claim's procedure as a condition. | | `ImportedChartTest` |
| PUB2 | A result has the NTE segments of its patient, ORC and specimen. | | `Hl7ResultTextsTest` |
| PUB3 | OMP and ORM are read like RDE. | | `record-histories.txt` |
| FEED15 | An event that follows its message in the source's zone, and is nearer to it in UTC, is flagged. Without the second condition, a zone that is wrong by an hour was taken for UTC. The zone UTC is the setting that ends this. | Messages about older events stay unflagged. | `UtcMessageTest` |
| TW4 | Delimited claims are compared with the file's time and the watermark. | | `UnorderedVersionTest` |
| QV1 | An order whose rows end before its stored end is disputed. | | `HeldOrderTest` |

## Importing again

Several fixes read a stored record differently, which would contradict it. For 0.4.0, `EarlierTexts` guesses which differences a reader may have caused, and so also hides a source's own.
A reader now translates such a record once more as 0.5.0 did, and sends that row in `earlierReading.row`. The ledger replaces exactly that content, whenever it was stored.

## What was tried and undone

- **TM1.** A connection with unacknowledged messages held every watermark until it stated that one or closed. Four cases of `MllpDeliveryTest` then never got a watermark: results on a lasting connection,
  and heartbeats on another. Such a source would be stale for good, to guard against a tunnel that stalls for over 4 minutes. TM1 stays open.
- **NF8, a correction under a laboratory's own placeholder.** Disputing a correction with another name flagged the ordinary case "a correction may rename its test". That part stays open.
- **JR4.** Marking every dated row, not only a resent one, doubled the weights that an importer of 0.4.0 stores after the nodes' upgrade.
- **JR1.** The first version let the resend of either fill decide the dispute, which lost the other.

ZC9 was not tried. The upgrade's scan covers only members from before 0.4.0 and has ended in clusters of 0.5.0, so it needs a new scan of every chart. Importing again restores those readings.
