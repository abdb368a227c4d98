# XW11: A delimited file's `unknownEnd` was stored in lower case

**Who found it:** a model tester.

**How it showed:** A hospice condition with that qualifier suppressed an alert that it does not suppress over HTTP.

**Cause:** The reader restores the case of listed qualifiers, and this one was new.

**Fix:** It is listed.

**Test:** `DelimitedValuesTest`.
