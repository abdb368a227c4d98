# X4: A rejected hospice claim counted

**Who found it:** a model tester.

**How it showed:** It suppressed a critical alert.

**Cause:** `outcome` was read only for pharmacy claims.

**Fix:** Any rejected claim retracts its lines.

**Test:** `RecordHistoriesTest`, "a rejected claim and a denied fill state nothing".
