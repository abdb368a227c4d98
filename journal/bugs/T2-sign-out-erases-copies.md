# A sign-out erased the copies that a restore needs

**Who found it:** a model tester.

**How it showed:** Applied decisions were gone from both sides.

**Cause:** It kept only pending actions.

**Fix:** Decided ones stay, hidden, also when another device id signs in. Their notes thus remain in the browser's storage.

**Test:** `handover-browser.test.ts`, with a simulated `sequenceGap`.
