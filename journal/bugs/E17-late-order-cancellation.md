# E17: A result after a cancelled order depended on arrival

**Who found it:** a model tester.

**How it showed:** Final, cancellation, correction and a new final gave the correction.

**Cause:** A group's retraction was dropped if the record had a higher revision.

**Fix:** It now reaches the reissue state. If only a preliminary result precedes the cancellation, some arrival orders still give
the correction with a quarantine item.

**Test:** `ReissueTest`; `RecordHistoriesTest`, "a new final follows a cancelled order and a correction".
