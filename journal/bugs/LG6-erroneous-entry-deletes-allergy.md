# LG6: An erroneous IAM entry deleted the active one

**Who found it:** a model tester.

**How it showed:** With a blank IAM-6, an active allergy followed by an erroneous entry of its allergen was lost, with its critical alert and without an item.

**Cause:** The fix of LF6 applied only to the action code `S`.

**Fix:** It also applies without a code.

**Test:** `RecordHistoriesTest`, "without an action code leaves the active one".
