# NW3: The keys of a recalled package's alerts stayed stored

**Who found it:** a model tester, by reading the code.

**How it showed:** After a recall, the encrypted `knownAlertKeys` still had the member and the rule of an alert that may be another person's.

**Cause:** `eraseMember` did not know the field.

**Fix:** It removes that member's keys.

**Cost:** An open critical alert of the corrected package is always announced as new.

**Test:** `recalls.test.ts`, seen failing.
