import { ActionNotes, Badge, Panel, Time, VerdictText } from "../shared/components";
import { FactChanges } from "../shared/FactChanges";
import { formatLabel, formatTime } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { AdviceRequest, type NoticeProps } from "./AdviceRequest";
import { listDecisionNotices } from "./notices";
import type { OutboxEntry } from "./outbox";
import { listOwnEntries } from "./state";
import { explainUndermining } from "./UnreadNotices";

const MAX_SHOWN_ENTRY_COUNT = 200;

/** Lists the clinician's decisions here, and those on other tablets that have a notice. */
export function DecisionHistory(props: NoticeProps) {
  const notices = new Map(
    listDecisionNotices(props.state).map((notice) => [
      `${notice.sequence} ${notice.deviceId}`,
      notice,
    ]),
  );
  const decisions = new Map<
    string,
    Pick<OutboxEntry, "action" | "memberName" | "summary"> & { result?: Schemas["Verdict"] }
  >();
  for (const [key, notice] of notices) {
    decisions.set(key, {
      ...notice,
      action: { sequence: notice.sequence, kind: notice.action.kind },
      result: notice.verdict,
    });
  }
  for (const entry of listOwnEntries(props.state)) {
    decisions.set(`${entry.action.sequence} ${entry.deviceId}`, entry);
  }
  const rows = [...decisions]
    .map(([key, decision]) => {
      const notice = notices.get(key);
      return {
        ...decision,
        key,
        notice,
        timeMs: Date.parse(decision.action.occurredAt ?? notice?.systemTime ?? "") || 0,
      };
    })
    .sort((a, b) => a.timeMs - b.timeMs)
    .slice(-MAX_SHOWN_ENTRY_COUNT)
    .reverse();
  return (
    <Panel title="Recent decisions">
      {rows.length === 0 && <p class="muted">You have made no decisions on this tablet.</p>}
      <ul class="facts decisions">
        {rows.map(({ key, action, memberName, summary, result, notice }) => (
          <li key={key}>
            <p>
              <strong>{memberName}</strong> ·{" "}
              {action.kind === "observe" ? "Finding" : formatLabel(action.kind ?? "unknown")} ·{" "}
              {summary}
            </p>
            {action.occurredAt && (
              <small>
                Decided <Time value={action.occurredAt} />
                {action.deferUntil && `, until ${formatTime(action.deferUntil)}`}
              </small>
            )}
            <ActionNotes action={action} />
            {notice && !notice.verdict ? (
              <>
                <Badge tone="critical">Needs a recheck</Badge> {explainUndermining(notice)}
                <FactChanges {...notice.facts} />
              </>
            ) : result && !action.kind && result.reason === "invalid" ? (
              <Badge tone="critical">Lost in a restore</Badge>
            ) : result ? (
              <VerdictText verdict={result} />
            ) : (
              <Badge tone="info">Waiting to sync</Badge>
            )}
            {notice?.isRead && (
              <div>
                <AdviceRequest {...props} notice={notice} />
              </div>
            )}
          </li>
        ))}
      </ul>
    </Panel>
  );
}
