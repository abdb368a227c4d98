# The last record of a truncated file was applied

**Who found it:** a model tester.

**How it showed:** A file cut inside an order number cancelled another order, and the complete file did not undo that.

**Cause:** Only the CSV reader was told of a possible truncation, and nothing remembered an unterminated record.

**Fix:** An import that states a watermark quarantines the record. So does any import if the text shows the cut: a missing field, closing quote or batch trailer. A file is read only to the size that it had when its end was checked, and fails if that size changes. Otherwise the record is loaded with a warning, and the cluster keeps its digest under that of the file's head. If a longer copy gives the record other effects, an item flags the patients of both readings. This costs one request per import of HL7 or delimited files, and a row per unterminated file.

HL7 requires the segment terminator, so any import quarantines a message that ends in a value that is read, such as `ORC|CA|712`. The reader finds that out by translating the message again with one more digit. Quarantining every unterminated message was rejected: 14 of the 18 public samples lack the terminator, and none of them ends in such a value.

The item of a truncated record named only that record's patients, so a later heartbeat passed the lost text. It now holds the watermark until it is replayed or resolved.

The remainder has no fix:

1. Source A writes a complete delimited file whose last value is `10`, without a final line break. RFC 4180 allows that, and release 0.2.0 loads it, so the value must be loaded without a flag.
2. Source B writes the same file with `105` and a line break. The transfer stops two bytes early, and is not repeated.
3. Both imports have the same bytes, name, options and cluster state, and neither states a length or a watermark. Both sources later send the same heartbeat.
4. So every importer treats them alike, and is wrong for A or for B.

An HL7 file that is cut in a value that is not read loses its later fields and segments, as does one that is cut at a line break. The first has the bytes of a file like those samples, and the second those of a valid one. Only a batch trailer tells them apart.

Undoing the record instead of flagging it was rejected, because the ledger cannot take back a cancellation or a merge in the source's name.

**Test:** `UnterminatedFileTest`, and that of L2. The part without a fix is `UnterminatedFileTest.aTruncatedValueIsNeverLoaded`, expected to fail.

**Since 0.4.0:** fixed, and the tests replaced, as [file-completeness](../file-completeness.md) describes.
