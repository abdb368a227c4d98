# A replay was not audited

**Who found it:** a model tester.

**How it showed:** An edited replay left no record.

**Cause:** Only the resolution route wrote one.

**Fix:** A batch with `resolve` does too.

**Test:** As for LA14.
