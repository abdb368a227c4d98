# R18: An ordinary code map file was refused

**Who found it:** a model tester.

**How it showed:** Semicolons, tabs and headers in another case failed, and a no-break space left a code unmapped.

**Cause:** The reader accepted one dialect.

**Fix:** It takes the separator that gives the four columns, and trims Unicode spaces.

**Test:** `CodeMapFileTest`.
