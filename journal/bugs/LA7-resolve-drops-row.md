# A resend with `resolve` dropped a row that still contradicted (also HA11)

**Who found it:** a model tester.

**How it showed:** No fact and no open item remained.

**Cause:** One entry quarantined the row and resolved its item.

**Fix:** An id that the entry's checks quarantine is not resolved.

**Test:** `QuarantineBatchTest.aRowThatIsQuarantinedAgainStaysOpen`.
