import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { ActionNotes, Badge, Notice, Panel, Time, VerdictText } from "../shared/components";
import { FactChanges } from "../shared/FactChanges";
import { explainVerdict, formatLabel } from "../shared/format";
import { type StoredNotice, type TabletState, updateState } from "./storage";

const MAX_SHOWN_ENTRY_COUNT = 200;

/** Longer than a double tap, whose second half would land on the notice that has moved up. */
const SETTLE_DELAY_MS = 800;

const UNDERMINED_CAUSES = {
  split: "Evidence that it relied on belongs to another person.",
  retraction: "Evidence that it relied on was corrected or withdrawn.",
};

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

function listUndermined({ notices }: TabletState): UnreadNotice[] {
  const getKey = ({ sequence, systemTime }: StoredNotice) => `undermined ${sequence} ${systemTime}`;
  return notices
    .filter(({ isRead }) => !isRead)
    .map((notice) => ({
      key: getKey(notice),
      tone: "critical",
      title: `Recheck your decision for ${notice.memberName || notice.memberId}`,
      content: (
        <>
          <p>
            You chose to {notice.kind} “{notice.summary}” {UNDERMINED_CAUSES[notice.cause]}
          </p>
          <FactChanges {...notice} />
        </>
      ),
      markRead(state) {
        for (const stored of state.notices) {
          stored.isRead ||= getKey(stored) === getKey(notice);
        }
      },
    }));
}

function listUnapplied({ outbox }: TabletState): UnreadNotice[] {
  return outbox.entries.flatMap(({ action, result, memberName, summary, isRead, isHidden }) =>
    !result || result.outcome === "applied" || isRead || isHidden
      ? []
      : {
          key: `verdict ${action.sequence}`,
          tone: "warning",
          title: `${formatLabel(result.outcome)}: your decision for ${memberName} was not applied`,
          content: (
            <>
              <p>
                You chose to {action.kind ?? "decide"} “{summary}” {explainVerdict(result)}{" "}
                {result.outcome === "conflict" && "Your decision is saved for review."}
              </p>
              <FactChanges {...result} />
            </>
          ),
          markRead(state) {
            for (const entry of state.outbox.entries) {
              entry.isRead ||= entry.action.sequence === action.sequence;
            }
          },
        },
  );
}

/** Returns what is shown until the clinician confirms reading it. */
export function listUnreadNotices(state: TabletState): UnreadNotice[] {
  return [...listRecalls(state), ...listUndermined(state), ...listUnapplied(state)];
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
            onClick={() => updateState(markRead)}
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
                    <Badge tone="critical">Needs a recheck</Badge> {UNDERMINED_CAUSES[notice.cause]}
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
