# CB50: Browser tests that could fail by chance

**Who found it:** A model, after [CI6](CI6-test-reloads-after-the-reason.md), by reading every browser test and by running them in loops under a load average of 150 to 400.
The loops delayed requests, replies, IndexedDB transactions, `hashchange` events and Playwright's calls at random by up to 400 ms, at times by seconds, and throttled
the page's CPU. Another run delayed each pass of the node's recomputation and review index by 5 s.

**How it showed:** "the worklist flags a stale alert, and Filter refreshes it" timed out once: its row said "It awaits recomputation". The other races were found by reading, and were not seen to fail.

**Cause:** The tests. No failure was the product's.

| Race | Fix |
|---|---|
| The worklist test took a read of the recommendations for an evaluation, and assumed that its setup outlasts a `maxLag` of 1 s. | It waits until the API reports each state. |
| A tablet shows a sync's results before the sync ends, and may have queued another. That one could take a test's next change, or its reply could count for the next trigger. | `waitUntilIdle`, in the setups, `waitForSync` and `syncUntilVisible` |
| After a change of the hash, a locator could match the console's previous page. | `openRoute` waits for the event and the page's data. |
| An expiry 3 or 4 s ahead could pass during its own request; a sleep of 3 s stood for the error of the tablet's clock. | `expireDevice` and the test compare the times themselves. |
| A retried sync could correct the clock that a draft's test had set ahead. | Syncs fail until the draft is saved. |
| The active bundle and a refusal's text were read once, before their page had loaded them. | Each is awaited. |
| Two tests assumed that no midnight passes; user ids had 16 random bits; a member id could contain the awaited year; one wait of 90 s covered an upload of 9 MB. | A fixed clock, a later time, a counter, the whole date, and 270 s |

**Failed attempt:** Fixing the clock of an open tablet without a reload lost its selection in 1 of 21 runs. Playwright's clock reads 1970 between its installation and its first setting.

**Cost:** None known.

**Test:** The browser tests. No assertion was removed.

**Second reader:** A model read every change, and found one weaker check. The upload's timeout was 360 s, so the periodic sync after 300 s could complete an upload that had stopped; it is now 270 s.
The four fault tests keep their seeds, steps and assertions. In `locked-faults`, an unlock now waits for a running upload, so it overlaps one less often.
