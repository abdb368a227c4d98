# NW1: A sign-in dropped the recall that a locked tablet had stored

**Who found it:** a model tester, by reading the code.

**How it showed:** A locked tablet received a recall. After a sign-in, a revocation or a handover instead of an unlock, its clinician was never told to recheck what they had done on that package.

**Cause:** The recalls were a field of the locked session, and only an unlock applied them.

**Fix:** A session that ends while locked leaves its recalls in its clinician's vault, with the sealed names of its packages. Their next sign-in applies them.

**Cost:** Two stored fields, `heldPackages` and `pendingRecalls`. While a recall is pending, the names of the ended session's members stay on the tablet, under their clinician's key.

**Test:** `recalls.test.ts`, seen failing.
