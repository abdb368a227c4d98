import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { ActionNotes, Badge, Form, Notice, Panel, Time, VerdictText } from "../shared/components";
import { FactChanges } from "../shared/FactChanges";
import { explainVerdict, formatLabel } from "../shared/format";
import { encodePath, sendRequest } from "../shared/http";
import { countChanges } from "./recalls";
import { type StoredNotice, type TabletState, updateState } from "./storage";

const MAX_SHOWN_ENTRY_COUNT = 200;

/** Longer than a double tap, whose second half would land on the notice that has moved up. */
const SETTLE_DELAY_MS = 800;

function hasMovedEvidence(notice: StoredNotice): boolean {
  return notice.cause === "split" && (countChanges(notice) > 0 || !!notice.changesUnknown);
}

function explainNotice(notice: StoredNotice): string {
  if (notice.cause !== "split") {
    return "Evidence that it relied on was corrected or withdrawn.";
  }
  return hasMovedEvidence(notice)
    ? "Evidence that it relied on belongs to another person."
    : "The member's identity was corrected; the evidence did not change.";
}

/** A summary can quote the other person's results. */
function eraseSummaries(
  { outbox }: TabletState,
  recommendationId?: string,
  version?: number,
): void {
  for (const entry of outbox.entries) {
    if (
      entry.action.recommendationId === recommendationId &&
      entry.action.recommendationVersion === version
    ) {
      entry.summary = "Advice from before an identity correction.";
    }
  }
}

/** Brings back a member whose visit has left the schedule. The access is audited. */
function ReplacementRequest(props: {
  state: TabletState;
  memberId?: string;
  label: string;
  reason: string;
  onGranted(): void;
}) {
  const { state, memberId, label, reason } = props;
  async function requestAccess() {
    await sendRequest(encodePath`/v1/devices/${state.deviceId}/access`, state.token, {
      memberId,
      reason,
    });
    props.onGranted();
  }
  return state.packages.some((held) => held.memberId === memberId) ? null : (
    <Form onSubmit={requestAccess}>
      <button type="submit" class="primary">
        {label}
      </button>
    </Form>
  );
}

export interface UnreadNotice {
  key: string;
  tone: "warning" | "critical";
  title: string;
  content: ComponentChildren;
  markRead(state: TabletState): void;
}

function listRecalls({ recalls }: TabletState): UnreadNotice[] {
  return recalls.map(({ packageId, memberName }) => ({
    key: `recall ${packageId}`,
    tone: "critical",
    title: `Package recalled: ${memberName}`,
    content: (
      <p>
        This member's identity was corrected, and the earlier package was deleted. Recheck anything
        that you did on its advice.
      </p>
    ),
    markRead(state) {
      state.recalls = state.recalls.filter((recall) => recall.packageId !== packageId);
    },
  }));
}

function listUndermined(current: TabletState, requestSync: () => void): UnreadNotice[] {
  const getKey = ({ sequence, systemTime }: StoredNotice) => `undermined ${sequence} ${systemTime}`;
  return current.notices
    .filter(({ isRead }) => !isRead)
    .map((notice) => ({
      key: getKey(notice),
      tone: "critical",
      title: `Recheck your decision for ${notice.memberName || notice.memberId}`,
      content: (
        <>
          <p>
            You chose to {notice.kind} “{notice.summary}” {explainNotice(notice)}
          </p>
          <FactChanges {...notice} />
          <ReplacementRequest
            state={current}
            memberId={notice.memberId}
            label="Download the current advice"
            reason="A decision needed a recheck after the visit"
            onGranted={requestSync}
          />
        </>
      ),
      markRead(state) {
        for (const stored of state.notices.filter((other) => getKey(other) === getKey(notice))) {
          Object.assign(stored, { isRead: true, summary: "" });
        }
        if (hasMovedEvidence(notice)) {
          eraseSummaries(state, notice.recommendationId, notice.recommendationVersion);
        }
      },
    }));
}

function listUnapplied(current: TabletState, requestSync: () => void): UnreadNotice[] {
  return current.outbox.entries.flatMap(
    ({ action, result, memberName, summary, isRead, isHidden }) =>
      !result || result.outcome === "applied" || isRead || isHidden
        ? []
        : {
            key: `verdict ${action.sequence}`,
            tone: "warning",
            title: action.kind
              ? `${formatLabel(result.outcome)}: your decision for ${memberName} was not applied`
              : "An earlier decision was lost",
            content: !action.kind ? (
              <p>
                The cluster was restored from a backup, and this tablet no longer has decision{" "}
                {action.sequence}.
              </p>
            ) : (
              <>
                <p>
                  You chose to {action.kind} “{summary}” {explainVerdict(result, summary)}{" "}
                  {result.outcome === "conflict" && "Your decision is saved for review."}
                </p>
                <FactChanges {...result} />
                {result.reason === "superseded" && (
                  <ReplacementRequest
                    state={current}
                    memberId={action.memberId}
                    label="Download the new version"
                    reason="A recommendation was replaced after the visit"
                    onGranted={requestSync}
                  />
                )}
              </>
            ),
            markRead(state) {
              for (const entry of state.outbox.entries) {
                entry.isRead ||= entry.action.sequence === action.sequence;
              }
              if (result.reason === "identityChanged") {
                eraseSummaries(state, action.recommendationId, action.recommendationVersion);
              }
            },
          },
  );
}

/** Returns what is shown until the clinician confirms reading it. */
export function listUnreadNotices(state: TabletState, requestSync: () => void): UnreadNotice[] {
  return [
    ...listRecalls(state),
    ...listUndermined(state, requestSync),
    ...listUnapplied(state, requestSync),
  ];
}

export function UnreadNotices({ notices }: { notices: UnreadNotice[] }) {
  const keys = notices.map(({ key }) => key).join();
  const [settledKeys, setSettledKeys] = useState(keys);
  useEffect(() => {
    const timer = setTimeout(() => setSettledKeys(keys), SETTLE_DELAY_MS);
    return () => clearTimeout(timer);
  }, [keys]);
  return (
    <>
      {notices.map(({ key, tone, title, content, markRead }) => (
        <Notice key={key} tone={tone}>
          <strong>{title}</strong>
          {content}
          <button
            type="button"
            disabled={keys !== settledKeys}
            onClick={({ detail: tapCount }) => tapCount < 2 && updateState(markRead)}
          >
            Mark as read
          </button>
        </Notice>
      ))}
    </>
  );
}

export function DecisionHistory({ state }: { state: TabletState }) {
  const entries = state.outbox.entries.filter(({ isHidden }) => !isHidden);
  return (
    <Panel title="Recent decisions">
      {entries.length === 0 && <p class="muted">You have made no decisions on this tablet.</p>}
      <ul class="facts decisions">
        {entries
          .slice(-MAX_SHOWN_ENTRY_COUNT)
          .reverse()
          .map(({ action, memberName, summary, result }) => {
            const notice = state.notices.findLast(({ sequence }) => sequence === action.sequence);
            return (
              <li key={action.sequence}>
                <p>
                  <strong>{memberName}</strong> · {formatLabel(action.kind ?? "unknown")} ·{" "}
                  {summary}
                </p>
                {action.occurredAt && (
                  <small>
                    Decided <Time value={action.occurredAt} />
                  </small>
                )}
                <ActionNotes action={action} />
                {!result && <Badge tone="info">Waiting to sync</Badge>}
                {result && !notice && <VerdictText verdict={result} />}
                {result && notice && (
                  <>
                    <Badge tone="critical">Needs a recheck</Badge> {explainNotice(notice)}
                    <FactChanges {...notice} />
                  </>
                )}
              </li>
            );
          })}
      </ul>
    </Panel>
  );
}
