import { Time } from "../shared/components";
import { formatLabel } from "../shared/format";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { IdFilter } from "./IdFilter";
import { PagedQuery } from "./queries";
import { MemberLink, Table } from "./tables";

export function AuditPage({ memberId }: { memberId: string }) {
  return (
    <>
      <h1>Audit trail</h1>
      <p class="muted">Oldest first. What tablets received and decided is on each member's page.</p>
      <div class="panel">
        <IdFilter page="audit" label="Member id" id={memberId} />
        <PagedQuery<Schemas["AuditPage"]> path={appendQuery("/v1/audit", { memberId })}>
          {(pages) => (
            <Table
              rows={pages.flatMap((page) => page.records)}
              columns={{
                Time: (record) => <Time value={record.systemTime} />,
                Actor: (record) => record.actor,
                Operation: (record) => formatLabel(record.operation),
                Member: (record) => record.memberId && <MemberLink memberId={record.memberId} />,
                Detail: (record) => record.detail,
              }}
            />
          )}
        </PagedQuery>
      </div>
    </>
  );
}
