# A large attachment stopped its bundle

**Who found it:** a model tester.

**How it showed:** Nothing after 16 MB of data was loaded.

**Cause:** Jackson's limit for a string.

**Fix:** Document data is skipped unread, and other strings may have 48 million characters.

**Test:** `FhirReferenceTest.aLargeAttachmentDoesNotStopItsBundle`.
