import { Badge, Notice, Panel, Time } from "../shared/components";
import { formatDuration, formatIsoDuration } from "../shared/format";
import { NoticeSlot } from "../shared/NoticeTray";
import type { Schemas } from "../shared/schemas";
import { Query } from "./queries";
import { formatRoute } from "./routes";
import { SourceState } from "./SourceState";
import { Table } from "./tables";

function NodeTable({ status }: { status: Schemas["Status"] }) {
  return (
    <>
      <p class="muted">
        System time <Time value={status.systemTime} /> · members awaiting recomputation on{" "}
        {status.nodeId}: {status.pendingRecomputeCount.toLocaleString()}
        {status.outsideCopyTime && (
          <>
            {" "}
            · a copy outside the nodes' disks restores <Time value={status.outsideCopyTime} />
          </>
        )}
      </p>
      <NoticeSlot label="Cluster">
        {!status.ready && (
          <Notice tone="warning">Waiting for: {status.waitingFor.join("; ")}</Notice>
        )}
        {[...status.warnings, status.outsideCopyWarning ?? []].flat().map((warning) => (
          <Notice key={warning} tone="warning">
            {warning}
          </Notice>
        ))}
      </NoticeSlot>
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
        Status: (source) => <SourceState source={source} asOf={asOf} />,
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

function MissingKinds({ sources }: Schemas["SourceList"]) {
  return (
    <Query<Schemas["ActiveRules"]> path="/v1/rules">
      {({ rules }) =>
        [...new Set(rules.flatMap((rule) => rule.neededKinds))]
          .filter((kind) => !sources.some((source) => source.kind === kind))
          .map((kind) => (
            <Notice key={kind} tone="warning">
              <p>
                <strong>No {kind} source is registered.</strong> These rules cannot be assessed for
                any member:{" "}
                {rules
                  .filter((rule) => rule.neededKinds.includes(kind))
                  .map((rule) => rule.title)
                  .join("; ")}
                .
              </p>
            </Notice>
          ))
      }
    </Query>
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
          {(list) => (
            <>
              <SourceTable {...list} />
              <MissingKinds {...list} />
            </>
          )}
        </Query>
      </Panel>
    </>
  );
}
