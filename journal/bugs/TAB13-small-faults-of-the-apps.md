# TAB13, TAB21, CON12, RD4, RD5: Small faults of the apps

**Who found it.** Model testers of 0.4.0. RD4 and RD5 were recorded limits.

| How it showed | Fix |
|---|---|
| Findings were counted as "decisions"; a synced decision lost its reason and note; a death did not show in the visit list; a cited finding had no author; diastolic preceded systolic (TAB13) | Each is shown. A locked tablet cannot tell the kinds apart, and says so. |
| A lost tablet's page had no names; an expiry passed to the next nurse unasked; a past expiry, an expired device's link, a user's link and a reload before the passphrase gave no usable message (TAB21) | Names are read, a kept expiry is confirmed, and each case has its message. |
| An unknown source read as an unknown patient; "Look up" left a comparison; filing under a merged member was refused without its survivor; Enter dropped the focus; a revoked session gave no reason (CON12) | Each is corrected in the console. |
| The audit record of a batch did not say which patient id is whose (CON12) | A record of several members names each link's member. `AuditListTest.theRecordOfABatchNamesTheMemberOfEachPatientId`, seen failing. |
| An answer about a drug gained a line in its row when it synced, which moved the later rows (TAB13) | The pressed button and "Your recent findings" show this visit's answer, so it gets no line unless it has directions or qualifiers. The top bar's text no longer grows beside a new alert; on a narrow screen the bar can still wrap. Its test was seen failing. |
| Storage that the browser evicted while the app was closed was lost silently (RD4) | The count of unsent actions is also kept in a cookie, which eviction leaves. |

**Not fixed.** If the cookies are deleted too, nothing remains that could report the loss, and the cluster never saw those actions (RD4). A decision that 0.3.0 hid at a sign-out has neither a token nor a proof of its author, so accepting it under another device id would let any device forge actions (RD5). A notice that is read on one tablet stays unread on another that has it (TAB13): no reply says that a notice was read. Inferring that from its absence was rejected without being built, because a restore or a lagging index also omits it, and a notice would then be hidden unread.

[The rest of CON12](CON12-members-trail-lists-a-whole-batch.md) was fixed later.

**Test.** `forms-browser.test.ts`, `console-forms-browser.test.ts`, `notices-browser.test.ts`, `sessions-browser.test.ts`.
