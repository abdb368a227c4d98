import { Field, Time } from "../shared/components";
import { formatLabel } from "../shared/format";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { PagedQuery } from "./queries";
import { RangeFilter } from "./RangeFilter";
import { formatRoute, navigateTo, type Route } from "./routes";
import { MemberLink, Table } from "./tables";

const MAX_LINK_COUNT = 5;

function MemberLinks({ memberId, memberIds = memberId ? [memberId] : [] }: Schemas["AuditRecord"]) {
  return (
    <span class="row">
      {memberIds.slice(0, MAX_LINK_COUNT).map((id) => (
        <MemberLink key={id} memberId={id} />
      ))}
      {memberIds.length > MAX_LINK_COUNT && `and ${memberIds.length - MAX_LINK_COUNT} more`}
    </span>
  );
}

/** A name without a kind is a user's. */
function parseActor(text: string): string {
  return /^(|root|(user|device|source):.+)$/.test(text) ? text : `user:${text}`;
}

export function AuditPage({ id: memberId, getParameter }: Route) {
  const filter = {
    memberId,
    actor: getParameter("actor"),
    since: getParameter("since"),
    until: getParameter("until"),
  };
  const path = appendQuery("/v1/audit", { ...filter, order: "newestFirst", limit: "100" });
  return (
    <>
      <h1>Audit trail</h1>
      <p class="muted">Newest first. What tablets received and decided is on each member's page.</p>
      <div class="panel" key={path}>
        <RangeFilter
          {...filter}
          onFilter={(range, { getText }) =>
            navigateTo("audit", getText("memberId"), {
              actor: parseActor(getText("actor")),
              ...range,
            })
          }
        >
          <Field label="Member id" name="memberId" defaultValue={memberId} placeholder="All" />
          <Field label="Actor" name="actor" defaultValue={filter.actor} placeholder="user:ann" />
        </RangeFilter>
        <PagedQuery<Schemas["AuditPage"]> path={path}>
          {(pages) => (
            <Table
              rows={pages.flatMap((page) => page.records)}
              columns={{
                Time: (record) => <Time value={record.systemTime} />,
                Actor: (record) => record.actor,
                Operation: (record) => formatLabel(record.operation),
                Members: (record) => <MemberLinks {...record} />,
                Detail: ({ changeId, detail }) =>
                  changeId ? <a href={formatRoute("identity", changeId)}>{detail}</a> : detail,
              }}
            />
          )}
        </PagedQuery>
      </div>
    </>
  );
}
