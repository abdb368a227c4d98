import { Notice } from "../shared/components";
import { FactChanges } from "../shared/FactChanges";
import { explainVerdict, formatLabel, isDecisionKind } from "../shared/format";
import { AdviceRequest, type NoticeProps } from "./AdviceRequest";
import {
  type DecisionNotice,
  formatNoticeKey,
  listDecisionNotices,
  markNoticeRead,
} from "./notices";
import { countChanges, ERASED_SUMMARY } from "./recalls";
import type { ActiveState } from "./state";
import { updateSession } from "./storage";

export function explainUndermining({ action, cause, facts }: DecisionNotice): string {
  if (!isDecisionKind(action.kind)) {
    return "The member was split, so a reviewer will file it under the right person.";
  }
  if (cause !== "split") {
    return "Evidence that it relied on was corrected or withdrawn.";
  }
  return countChanges(facts) > 0 || facts.changesUnknown
    ? "Evidence that it relied on belongs to another person."
    : "The member's identity was corrected; the evidence did not change.";
}

function listUnread(state: ActiveState): DecisionNotice[] {
  return listDecisionNotices(state)
    .filter(({ isRead }) => !isRead)
    .sort((a, b) => Number(!!a.verdict) - Number(!!b.verdict));
}

/** One visit's findings conflict together, so those of a member share a box. */
function groupUnread(state: ActiveState) {
  const decisions: DecisionNotice[] = [];
  const findingsByMember = new Map<string | undefined, DecisionNotice[]>();
  for (const notice of listUnread(state)) {
    const { kind, memberId } = notice.action;
    if (kind && !isDecisionKind(kind)) {
      findingsByMember.set(memberId, [...(findingsByMember.get(memberId) ?? []), notice]);
    } else {
      decisions.push(notice);
    }
  }
  return { decisions, findingsByMember };
}

function FindingsText({ notices }: { notices: DecisionNotice[] }) {
  return (
    <>
      <strong>
        Not confirmed: your findings for {notices[0]?.memberName || notices[0]?.action.memberId}
      </strong>
      {notices.some(({ verdict }) => verdict?.outcome !== "rejected") && (
        <p>A reviewer will file them under the right person.</p>
      )}
      <ul>
        {notices.map(({ sequence, action, summary, verdict }) => (
          <li key={sequence}>
            {action.kind === "retract" && "Retraction: "}
            {summary === ERASED_SUMMARY ? "An earlier finding" : summary}
            {verdict?.outcome === "rejected" && (
              <strong> Rejected. {explainVerdict(verdict)}</strong>
            )}
          </li>
        ))}
      </ul>
    </>
  );
}

export function countUnreadNotices(state: ActiveState): number {
  const { decisions, findingsByMember } = groupUnread(state);
  return state.session.data.recalls.length + decisions.length + findingsByMember.size;
}

function NoticeText({ notice }: { notice: DecisionNotice }) {
  const { action, verdict, memberName, summary } = notice;
  if (!action.kind) {
    return (
      <>
        <strong>An earlier decision was lost</strong>
        <p>
          The server was restored from a backup, and this tablet no longer has decision{" "}
          {notice.sequence}.
        </p>
      </>
    );
  }
  const name = memberName || action.memberId;
  return (
    <>
      <strong>
        {verdict
          ? `${formatLabel(verdict.outcome)}: your decision for ${name} was not applied`
          : `Recheck your decision for ${name}`}
      </strong>
      <p>
        You chose to {action.kind}{" "}
        {summary === ERASED_SUMMARY ? summary.toLowerCase() : `“${summary}”`}{" "}
        {verdict ? explainVerdict(verdict, summary) : explainUndermining(notice)}
        {verdict?.outcome === "conflict" && " Your decision is saved for review."}
      </p>
      <FactChanges {...notice.facts} />
    </>
  );
}

/** Shows each recall and notice until the clinician confirms reading it. */
export function UnreadNotices({ onRead, ...props }: NoticeProps & { onRead(): void }) {
  const { session } = props.state;
  const { recalls } = session.data;
  const { decisions, findingsByMember } = groupUnread(props.state);

  const renderReadButton = (markRead: (state: ActiveState) => void) => (
    <button
      type="button"
      onClick={({ detail: tapCount }) =>
        tapCount < 2 && updateSession(session, markRead).then(onRead)
      }
    >
      Mark as read
    </button>
  );

  return (
    <>
      {recalls.map(({ packageId, memberName, isLost }) => (
        <Notice key={packageId} tone="critical">
          <strong>Package recalled: {memberName}</strong>
          <p>
            {isLost
              ? "A restore may have undone a correction of this member's identity"
              : "This member's identity was corrected"}
            , and the earlier package was deleted. Recheck anything that you did on its advice.
          </p>
          {renderReadButton(({ session: { data } }) => {
            data.recalls = data.recalls.filter((recall) => recall.packageId !== packageId);
          })}
        </Notice>
      ))}
      {decisions.map((notice) => (
        <Notice key={formatNoticeKey(notice)} tone={notice.verdict ? "warning" : "critical"}>
          <NoticeText notice={notice} />
          <div class="row">
            <AdviceRequest {...props} notice={notice} />
            {renderReadButton((state) => markNoticeRead(state, notice))}
          </div>
        </Notice>
      ))}
      {[...findingsByMember].map(([memberId, findings]) => (
        <Notice key={memberId} tone="warning">
          <FindingsText notices={findings} />
          {renderReadButton((state) => {
            for (const finding of findings) {
              markNoticeRead(state, finding);
            }
          })}
        </Notice>
      ))}
    </>
  );
}
