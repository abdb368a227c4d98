# YC1: A record that is resent with another comment contradicts itself

**Who found it.** A model tester of the fix for VC7, on a node. Release 0.4.0, which read no comments, showed one undisputed item.

**How it showed.** A potassium was resent with the same OBR-22, and "Called to Dr Li" in place of "Call pending". The chart showed two disputed results; the alert stood. FHIR resources without `lastUpdated` and resent fills behave alike, as does a fill that is resent without its RXE. An order in two files with one time also opens a quarantine item.

**Cause.** `details` and a fill's `directions` are part of a revision's content, and `Recodings` replaces a variant only by one that has all of its parts. `ResultSegments` joined the comments of a result and of its order into one part, so even an added comment changed that part.

**Fix, in part.** The two texts are separate parts, so an added comment replaces the first copy.

**Open.** A changed comment still contradicts. Neither variant may simply win: their order is unknown, and one may have the worse reaction. Both should stay effective without `contradicted`, which concerns `RecordHistory`, the rules' evidence and the order reducer.

**Test.** `Hl7ReaderTest#keepsWhatQualifiesAFact`, and the known issue `PartialReadingsTest#aRevisionWithAnotherCommentDoesNotContradictItself`.
