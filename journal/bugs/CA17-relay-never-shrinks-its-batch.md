# CA17: A relay never shrank its batch

**Who found it:** a model tester.

**How it showed:** Over a link that drops long uploads, `relayActions` resent the same batch until its timeout.

**Cause:** Only a sync marked its request as splittable, and handled 413.

**Fix:** Both use `BatchLimit.tryShrink`.

**Test:** `RelayBatchTest`.
