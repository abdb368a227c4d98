# One record's exception stopped the import

**Who found it:** a model tester.

**How it showed:** A masked value gave a `NullPointerException`.

**Cause:** Only `InvalidRecordException` was caught.

**Fix:** Any runtime exception quarantines its record.

**Test:** The translators' tests of absent values; none forces the general case.
