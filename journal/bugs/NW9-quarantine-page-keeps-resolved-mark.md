# NW9: The Quarantine page showed an open item as resolved

**Who found it:** a model tester, by reading the code.

**How it showed:** An item that the page had resolved stayed "Resolved", without a form, although a reload of the list had it as open. No resend reopens an id, so this takes a restore that loses the resolution.

**Cause:** The page remembered the ids that it had resolved until it was left.

**Fix:** It remembers the loaded items, which a reload replaces.

**Cost:** none known.

**Test:** `console-queues-browser.test.ts`, seen failing. It intercepts the resolution instead of restoring a backup.
