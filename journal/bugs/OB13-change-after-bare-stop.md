# OB13: A change that arrived after its stop was dropped

**Who found it:** two model testers, while checking the fixes (also HC8).

**How it showed:** After `NW`, a `DC` without a drug and then the earlier `XO`, the ended order kept its first drug.

**Cause:** A completed ending took only an earlier start from a late row.

**Fix:** The last change before the ending gives its content.

**Test:** `RecordHistoriesTest`, "a change that arrives after a discontinuation without a drug still applies".
