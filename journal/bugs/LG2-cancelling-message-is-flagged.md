# LG2: The text result of a cancelling message was quarantined

**Who found it:** a model tester.

**How it showed:** OBR-25 `X` with the result "Canceled" made the member `cannotAssess`.

**Cause:** The fix of LF8 cannot tell that result from one of a later message of the same second.

**Fix:** It applies only to numeric results.

**Test:** `RecordHistoriesTest`, "the cancellation of an order may have a text result".
