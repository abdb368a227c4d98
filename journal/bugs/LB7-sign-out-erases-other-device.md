# A sign-out erased another device id's state

**Who found it:** a model tester.

**How it showed:** Device 1's unread conflict was gone after device 2 had signed in and out.

**Cause:** A sign-out without decisions deleted the whole state.

**Fix:** It keeps the states of other device ids.

**Test:** `handover-browser.test.ts`, "another device's sign-out keeps this device's unread conflict".
