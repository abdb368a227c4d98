# A shown ISO 8859-1 message was corrupted by its replay

**Who found it:** a model tester.

**How it showed:** Accented letters became two characters.

**Cause:** `show` writes UTF-8 and kept MSH-18.

**Fix:** It changes MSH-18 to match.

**Test:** `QuarantineItemTest.aShownMessageDeclaresItsNewCharacterSet`.
