# NW7: "Stopped" after a refill left the clinician's own "Taking"

**Who found it:** a model tester, by reading the code.

**How it showed:** A nurse answered "Taking" under a fill's code. After a refill under another code, her "Stopped" named only the new one, so her "Taking" counted for the rest of its 30 days.

**Cause:** "Not taking" ends a "taking" only under the same code, and the app answered under the row's newest code alone.

**Fix:** "Stopped" also names each of the clinician's standing answers with the same display. Changing that answer retracts them together. An answer under another display stays, because it may be another strength.

**Cost:** Such a stop is listed once per code.

**Test:** `findings.test.ts` and `forms-browser.test.ts`, seen failing.
