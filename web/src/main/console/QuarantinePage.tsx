import { Badge, Panel } from "../shared/components";
import { encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { IdFilter } from "./IdFilter";
import { PagedQuery, Query } from "./queries";
import { ResolutionForm } from "./ResolutionForm";
import { Table } from "./tables";

function SourceQuarantine({ sourceId }: { sourceId: string }) {
  const path = encodePath`/v1/sources/${sourceId}/quarantine`;
  const columns = {
    Item: (item: Schemas["QuarantineItem"]) => (
      <>
        {item.quarantineId}
        <small>{item.file && `${item.file}, line ${item.line}`}</small>
      </>
    ),
    Effect: ({ patientIds, holdsWatermark }: Schemas["QuarantineItem"]) => (
      <>
        {(holdsWatermark || !patientIds) && <Badge tone="warning">Holds the watermark</Badge>}
        {patientIds && <p>Flags patient {patientIds.join(", ")} until it is resolved</p>}
      </>
    ),
    "Cause and content": (item: Schemas["QuarantineItem"]) => (
      <>
        {item.cause}
        {item.content && <pre>{item.content}</pre>}
      </>
    ),
    Resolution: (item: Schemas["QuarantineItem"]) => (
      <ResolutionForm
        path={path + encodePath`/${item.quarantineId}/resolution`}
        field="reason"
        label="Reason for not loading it"
      />
    ),
  };
  return (
    <Panel title={sourceId}>
      <PagedQuery<Schemas["QuarantinePage"]> path={`${path}?limit=25`}>
        {(pages) => (
          <Table
            rows={pages.flatMap((page) => page.items)}
            getKey={(item) => item.quarantineId}
            columns={columns}
          />
        )}
      </PagedQuery>
    </Panel>
  );
}

function AllQuarantines() {
  return (
    <Query<Schemas["SourceList"]> path="/v1/sources">
      {({ sources }) => {
        const affected = sources.filter((source) => source.quarantinedCount > 0);
        return affected.length === 0 ? (
          <p class="panel">No source has quarantined rows.</p>
        ) : (
          affected.map(({ sourceId }) => <SourceQuarantine key={sourceId} sourceId={sourceId} />)
        );
      }}
    </Query>
  );
}

export function QuarantinePage({ sourceId }: { sourceId: string }) {
  return (
    <>
      <h1>Quarantine</h1>
      <p class="muted">
        An item flags the patient that it names, or else holds its source's watermark, until it is
        resolved here or loaded with <code>cireda quarantine replay</code>.
      </p>
      <IdFilter page="quarantine" label="Source" id={sourceId} />
      {sourceId ? <SourceQuarantine sourceId={sourceId} /> : <AllQuarantines />}
    </>
  );
}
