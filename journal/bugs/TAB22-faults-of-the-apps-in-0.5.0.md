# TAB22 to TAB36, CON13 to CON19, AUD6: Faults of the apps in 0.5.0

**Who found it.** Model testers and a model auditor of 0.5.0. [TAB23](TAB23-notice-moves-a-control.md) has its own entry.

| Id | How it showed | Fix, and what was rejected |
|---|---|---|
| TAB22 | After a split, a finding about the other person's drug stayed as "Awaits review" | A finding goes with its erased summary. A review that a package has shown as ended stays ended. The Java tablet's outbox omits the observation. |
| TAB26 | Retracting an allergy revealed its hidden copy | Both tablets also retract the copies in their outbox, and the app refuses a second one. A retraction that withdraws several findings in the engine was rejected: it would break "a retraction withdraws only the finding that it names". Two tablets that each record it offline still leave two. |
| TAB31 | After a lost handover, resent actions had no author | A sync states `authorId`, which counts only if it is the token's clinician. Relaying the sealed copies would miss actions that are first sent after the restore, because a tablet cannot tell which packages are lost. |
| TAB35 | A tablet unlocked after its `expiresAt` | Replies carry `tokenExpiresAt`. The tablet locks instead of erasing, because its clock can be wrong and the expiry can have moved. |
| AUD6 | The Java tablet stored charts unencrypted by default | The constructor needs a key. A generated key beside the files would protect nothing. |
| TAB32 | A device's page omitted the members of its notices | `noticeMemberIds`. The catalog now records when a notice was read: otherwise reading it on the replacement would remove it from the lost tablet's list. |
| TAB33 | Reusing the id replaced the lost tablet's list | The page links to the answer as of each handover. |
| CON13 | "She is alive" left the death standing | The resolution needs `vitalStatus`, and `alive` removes the death in the same entry. |
| CON14, CON15 | A merge ignored a death since its comparison, and a recorded distinction | Merges and links take `previewAsOf`. The comparison shows a distinction, and the console asks. |
| CON18 | A wrongly linked patient was split off as a namesake | The target starts from its source's description. Without one, the preview warns. |
| TAB25, TAB27, TAB28, TAB34, TAB36, CON17 | Doses looked alike; a pending retraction looked current; no warning before a conflict; an error was quoted as advice; two tabs lost a note or decided twice; a visit 15 hours ago was saved silently | Each is corrected where it is shown. |
| CON16 | The merge of a member without identifiers could not be undone | A split to that member needs none. |
| CON19 | A downloaded critical alert stayed "Undelivered" until the next sync | The app syncs again at once, which renews its packages. Counting an issued package as held was rejected: its reply can be lost. A Java program calls `uploadActions`. |
| TAB30 | "NKDA" was saved as an allergy, and free text gave no warning | The form refuses it, suggests metformin, and says that the rules check only its suggestions. "Sulfa" still reads as `cannotAssess`. |
| TAB29 | No sign that alerts had stopped | The top bar says so after two failed polls. A locked tablet only says that it gives no sign. |

**Test.** `findings-browser`, `console-identity-browser`, `lock-browser` and `locked-faults` in `web`; `TabletHandoverTest` and `RestoredClientTest`.
