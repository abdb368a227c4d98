# Notices that follow the clinician, and erasing after a recall

**Problem.** Notices were indexed by device, conflicts existed only as verdicts, and "read" only on a tablet. A clinician who changed tablets was never told (NEW25).
The options were compared by reasoning; none was timed.

| Option | Outcome |
|---|---|
| An inbox endpoint | A second request after every sync, and a second paging scheme. |
| Put everything in `notices` | A 0.3.0 program would take another device's sequence for its own, and a conflict for an undermined action. |
| The same behind `clinicianNotices`, with a second index and read marks in the catalog | Chosen. A sync without news still reads no store. A conflict is read once more, when its notice arrives. |

Read notices are skipped before they count towards the 500 of a reply. Filtering afterwards could give an empty page, and delay an unread notice by one sync per 500 read ones.
The rest of a full page is indexed under the device, but the app kept the cursor per clinician: after a change of device id, 100 of 600 notices never came. A sign-in now starts without a cursor, and a full page causes another request.
Tablets used to infer a replaced token from a reply without packages or notices (LE3), so an empty caseload never advanced its cursor and never confirmed a recall. The reply now says `tokenReplaced`.
Rows from before the upgrade are indexed only by device and have no marks, so they are offered for 30 days, on that device only.

## Whom a notice opens (NEW23)

After a merge, the package and the action name the survivor. Following the moved evidence would be wrong for an ordinary split, where the evidence is the stranger's.
The visit keeps the member id that was scheduled, so an access through a package resolves that id. An action does not name its visit. If a package had visits of both people, the one nearest to its download was first taken, which is the earlier one for a morning download, whoever was visited. The app now asks. Granting both would open a chart that nobody needs.

## Erasing (NEW24)

Three functions erased facts, summaries and packages at different moments, and none the replacement. `eraseMember` now covers entries, notices and drafts.
A recall needs the tablet to name the package. Listing old ones as `held`, as 0.3.0 did for conflicts, writes each id to the log at every sync, and another device's package reads as a reassignment. `cited` is not logged.
The notice of the identity change keeps the decided summary until it is read: without it, the clinician cannot know what to undo.
