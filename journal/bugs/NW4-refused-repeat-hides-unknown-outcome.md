# NW4: A refused repeat hid that the first write may have applied

**Who found it:** a model tester, by reading the code.

**How it showed:** In the console, a write lost its reply. After a navigation or another write, its repeat was refused, and the message was only that refusal. So was that of an immediate repeat with a final refusal, such as 403.

**Cause:** The doubt was stored with the idempotency key, which must be dropped once the user moves on.

**Fix:** It is stored apart, until an equal write succeeds or the page is loaded again, and every refusal mentions it.

**Cost:** none known.

**Test:** `console-writes.test.ts`, seen failing.
