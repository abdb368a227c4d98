# LG3: An AL1 hid the ending in an IAM of its message (also LG6)

**Who found it:** a model tester.

**How it showed:** A critical alert stayed. With a blank IAM-6, an erroneous entry still deleted the active one (LG6).

**Cause:** The fix of LF6 counted an AL1 as an active entry, and applied only to the code `S`.

**Fix:** Only IAM segments count, with `S` or without a code.

**Test:** `RecordHistoriesTest`, "also has in an AL1" and "without an action code leaves the active one".
