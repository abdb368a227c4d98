import { ActionNotes, Time, VerdictText } from "../shared/components";
import { formatFinding, formatLabel } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { getRuleId, IdentityCause, VerdictCause } from "./conflicts";
import { OtherMember, Table } from "./tables";

export function ActionSummary({ action }: { action: Schemas["DecidedAction"] }) {
  return (
    <>
      <strong>{formatLabel(action.kind ?? "unknown")}</strong> ·{" "}
      {action.observation
        ? formatFinding(action.observation)
        : `${formatLabel(getRuleId(action))}, version ${action.recommendationVersion}`}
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

/** `memberId` is that of a member's page, which also lists the actions of merged members. */
export function ActionTable({
  actions,
  memberId,
}: {
  actions: Schemas["DecidedAction"][];
  memberId?: string;
}) {
  return (
    <Table
      rows={actions}
      columns={{
        Action: (action) => (
          <>
            <ActionSummary action={action} />
            {memberId && <OtherMember memberId={action.memberId} pageMemberId={memberId} />}
          </>
        ),
        Verdict: (action) => (
          <div class="stack">
            <VerdictText verdict={action} />
            <VerdictCause action={action} />
            {memberId && action.reason === "identityChanged" && <IdentityCause action={action} />}
          </div>
        ),
      }}
    />
  );
}
