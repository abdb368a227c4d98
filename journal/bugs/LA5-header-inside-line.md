# Concatenated files joined two messages

**Who found it:** a model tester.

**How it showed:** The second was read under the first's header.

**Cause:** A header counted only at a line's start.

**Fix:** Lines are split at the standard encoding characters.

**Test:** `QuarantineItemTest.aHeaderInsideALineStartsAMessage`.
