# The last record of a truncated file was applied

**Who found it:** a model tester.

**How it showed:** A file cut inside an order number cancelled another order, and the complete file did not undo that.

**Cause:** Only the CSV reader was told of a possible truncation, and nothing remembered an unterminated record.

**Fix:** An import that states a watermark quarantines the record. One without loads it with a warning, and keeps a digest of it in the cluster, under the digest of the file's head. If a longer copy gives that record other effects, an item flags the patients of both readings. This costs one request per import of HL7 or delimited files, and a row per unterminated file.

Until the longer copy arrives, no fix is possible: `ORC|CA|7125` cut after `712` has the same bytes as a complete file, saved without a final line break, that cancels order 712. A reader gives both one result, and the second must be loaded. Undoing the record instead of flagging it was rejected, because the ledger cannot take back a cancellation or a merge in the source's name.

**Test:** `UnterminatedFileTest`, and that of L2. The part without a fix is `UnterminatedFileTest.aTruncatedValueIsNeverLoaded`, expected to fail.
