# YC1: A record that is resent with another comment contradicts itself

**Who found it.** A model tester of the fix for VC7, on a node. Release 0.4.0, which read no comments, showed one undisputed item.

**How it showed.** A potassium was resent with the same OBR-22, and "Called to Dr Li" in place of "Call pending". The chart showed two disputed results; the alert stood. FHIR resources without `lastUpdated` and resent fills behave alike, as does a fill that is resent without its RXE. An order in two files with one time also opens a quarantine item.

**Cause.** `details` and a fill's `directions` are part of a revision's content, and `Recodings` replaces a variant only by one that has all of its parts. `ResultSegments` joined the comments of a result and of its order into one part, so even an added comment changed that part.

**Fix.** The two texts are separate parts, so an added comment replaces the first copy. Variants that differ only in `details` all stay effective, because their order is unknown and one may have the worse reaction. They are not `contradicted`, all support an alert, and a chart shows one item with the parts of all (`DetailVariants`). The reducers merge such versions of an order or an allergy in the same way. A fill with directions replaces its copy without them.

**Cost.** `GET …/facts` still lists each copy of a result or a fill. A changed comment gives a citing alert a new version. A copy of a fill without directions is compared as if it had those of an otherwise equal copy.

**Test.** `PartialReadingsTest`, `ChartCompletenessTest#showsARevisionOnceWithTheDetailsOfEachCopy` and `withdrawal-histories.txt`, which were seen to fail.
