import { Badge, Panel, Time } from "../shared/components";
import { formatLabel } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { ActionTable } from "./actions";
import { formatRoute } from "./routes";
import { FactTable, Table } from "./tables";

function RecallStatus({ recalledAt, confirmedAt }: Schemas["TracedPackage"]) {
  const [tone, text, time] = confirmedAt
    ? (["success", "Removed from the tablet", confirmedAt] as const)
    : recalledAt
      ? (["info", "Recall sent", recalledAt] as const)
      : (["warning", "Awaiting the tablet's next sync", null] as const);
  return (
    <>
      <Badge tone={tone}>{text}</Badge> {time && <Time value={time} />}
    </>
  );
}

/** Everything that an identity change affects, or would affect. */
export function TraceView({ trace }: { trace: Schemas["Trace"] }) {
  const counts = {
    "Facts moved": trace.facts.length,
    "Recommendation versions": trace.recommendationVersions.length,
    Packages: trace.packages.length,
    Actions: trace.actions.length,
    "Uncorrected tablets": trace.uncorrectedDevices.length,
  };
  return (
    <>
      <dl class="counts">
        {Object.entries(counts).map(([label, count]) => (
          <div key={label} class="panel">
            <dt class="muted">{label}</dt>
            <dd>{count.toLocaleString()}</dd>
          </div>
        ))}
      </dl>
      <Panel title="Facts moved">
        <FactTable facts={trace.facts} />
      </Panel>
      <Panel title="Recommendation versions">
        <Table
          rows={trace.recommendationVersions}
          columns={{
            Version: ({ memberId, recommendationId, version, systemTime }) => (
              <a href={formatRoute("members", memberId, { asOf: systemTime })}>
                {recommendationId}, version {version}
              </a>
            ),
            Severity: ({ severity }) => <Badge tone={severity}>{formatLabel(severity)}</Badge>,
            Summary: (version) => version.summary,
          }}
        />
      </Panel>
      <Panel title="Packages">
        {trace.uncorrectedDevices.length > 0 && (
          <p>
            Not yet corrected: {trace.uncorrectedDevices.join(", ")}. A tablet whose token is
            revoked cannot sync; sign it in again or erase it.
          </p>
        )}
        <Table
          rows={trace.packages.toSorted(
            (a, b) => Number(!!a.confirmedAt) - Number(!!b.confirmedAt),
          )}
          columns={{
            Tablet: (item) => item.deviceId,
            Member: (item) => item.memberId,
            Package: (item) => item.packageId,
            Recall: (item) => <RecallStatus {...item} />,
          }}
        />
      </Panel>
      <Panel title="Actions">
        <ActionTable actions={trace.actions} />
      </Panel>
    </>
  );
}
