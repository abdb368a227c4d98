import { Badge, Notice, Panel, Time } from "../shared/components";
import { formatDuration, formatIsoDuration } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { Query } from "./queries";
import { formatRoute } from "./routes";
import { Table } from "./tables";

function NodeTable({ status }: { status: Schemas["Status"] }) {
  return (
    <>
      <p class="muted">
        System time <Time value={status.systemTime} /> · members awaiting recomputation on{" "}
        {status.nodeId}: {status.pendingRecomputeCount.toLocaleString()}
      </p>
      {!status.ready && <Notice tone="warning">Waiting for: {status.waitingFor.join("; ")}</Notice>}
      {status.warnings.map((warning) => (
        <Notice key={warning} tone="warning">
          {warning}
        </Notice>
      ))}
      <Table
        rows={status.nodes}
        columns={{
          Node: (node) => node.id,
          Status: ({ reachable, ready, state }) =>
            reachable ? (
              <Badge tone={ready ? "success" : "warning"}>
                {ready ? "Ready" : "Catching up"}
                {state !== "active" && `, ${state}`}
              </Badge>
            ) : (
              <Badge tone="critical">Unreachable</Badge>
            ),
          Role: (node) =>
            node.id === status.leaderId ? "Leader" : node.voter ? "Voter" : "Non-voter",
          Zone: (node) => node.zone,
          "Serving replicas": (node) => `${node.servingReplicaCount} of ${node.replicaCount}`,
          "Applied index": (node) => node.appliedIndex.toLocaleString(),
        }}
      />
    </>
  );
}

function SourceTable({ asOf, sources }: Schemas["SourceList"]) {
  return (
    <Table
      rows={sources.toSorted((a, b) => Number(b.stale) - Number(a.stale))}
      emptyText="No source is registered."
      columns={{
        Source: (source) => source.sourceId,
        Status: ({ stale }) => (
          <Badge tone={stale ? "warning" : "success"}>{stale ? "Behind" : "Fresh"}</Badge>
        ),
        Kind: (source) => source.kind,
        "Complete through": ({ watermark }) =>
          watermark ? <Time value={watermark} /> : "No watermark",
        Lag: ({ watermark }) =>
          watermark && formatDuration(Date.parse(asOf) - Date.parse(watermark)),
        "Maximum lag": (source) => formatIsoDuration(source.maxLag),
        Quarantined: ({ sourceId, quarantinedCount }) =>
          quarantinedCount > 0 ? (
            <a href={formatRoute("quarantine", sourceId)}>{quarantinedCount} open</a>
          ) : (
            "0"
          ),
      }}
    />
  );
}

export function OverviewPage() {
  return (
    <>
      <h1>Overview</h1>
      <Panel title="Cluster">
        <Query<Schemas["Status"]> path="/v1/status" isLive>
          {(status) => <NodeTable status={status} />}
        </Query>
      </Panel>
      <Panel title="Feed freshness">
        <Query<Schemas["SourceList"]> path="/v1/sources" isLive>
          {(list) => <SourceTable {...list} />}
        </Query>
      </Panel>
    </>
  );
}
