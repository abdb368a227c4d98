# XW9, FW5: A lock cleared an unopened alert, and a locked upload was not checked

**Who found it.** A model tester; FW5 by reading.

**How it showed.** After a lock, the top bar no longer showed new critical advice (XW9). A locked tablet counted a batch as sent although the reply's `acknowledgedThrough` was lower (FW5; shown only with a mocked reply).

**Cause.** The known alerts were state of a component. The reply's cursor was read only for an empty batch.

**Fix.** The known alerts are stored with the clinician's data. An unacknowledged batch is retried.

**Test.** `forms-browser.test.ts` ("new critical advice"), `lock-browser.test.ts` ("does not acknowledge").
