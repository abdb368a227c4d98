import { ActionNotes, Time, VerdictText } from "../shared/components";
import { formatLabel } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { getRuleId, IdentityCause, VerdictCause } from "./conflicts";
import type { Edit } from "./edits";
import { Table } from "./tables";

export function ActionSummary({ action }: { action: Schemas["DecidedAction"] }) {
  return (
    <>
      <strong>{formatLabel(action.kind ?? "unknown")}</strong> · {formatLabel(getRuleId(action))},
      version {action.recommendationVersion}
      <small>
        {action.clinicianId ?? "An unknown clinician"} on {action.deviceId} #{action.sequence} ·{" "}
        {action.occurredAt && (
          <>
            decided <Time value={action.occurredAt} /> ·{" "}
          </>
        )}
        synced <Time value={action.systemTime} />
      </small>
      <ActionNotes action={action} />
      {Object.entries(action.extraFields ?? {}).map(([name, value]) => (
        <p key={name} class="note">
          Unknown field “{name}”: {value}
        </p>
      ))}
    </>
  );
}

export function ActionTable({
  actions,
  edits = [],
}: {
  actions: Schemas["DecidedAction"][];
  edits?: Edit[];
}) {
  return (
    <Table
      rows={actions}
      columns={{
        Action: (action) => <ActionSummary action={action} />,
        Verdict: (action) => (
          <div class="stack">
            <VerdictText verdict={action} />
            <VerdictCause action={action} />
            <IdentityCause action={action} edits={edits} />
          </div>
        ),
      }}
    />
  );
}
