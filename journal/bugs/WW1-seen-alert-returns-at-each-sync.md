# WW1: After a split, a seen critical alert was announced at every sync

**Who found it:** a model tester, in the fix of [NW3](NW3-alert-keys-outlive-recall.md).

**How it showed:** While the notice of a split was unread, "New critical advice" came back after each sync for an alert that the nurse had opened.

**Cause:** The notice cites the recalled package, so every sync recalls it again, and each recall erased the member's `knownAlertKeys`.

**Fix:** The keys stay if the tablet holds a later package of the member.

**Cost:** None known.

**Test:** `recalls.test.ts`, seen failing. The tester's script passes in Chromium.
