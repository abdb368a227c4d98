# R20: A report that was entered in error was only counted

**Who found it:** a model tester, as a lead.

**How it showed:** Its results stayed effective, without an item.

**Cause:** DiagnosticReport is not read.

**Fix:** Such a report is quarantined and names its patient. Its results have statuses of their own, so they are not retracted.

**Test:** `RecordHistoriesTest`, "a report that was entered in error flags its patient".
