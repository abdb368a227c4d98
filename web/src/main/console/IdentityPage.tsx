import { Panel, Time } from "../shared/components";
import { formatLabel } from "../shared/format";
import { encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { loadJoined, PagedQuery, Query } from "./queries";
import { formatRoute } from "./routes";
import { hasPermission } from "./session";
import { TraceView } from "./TraceView";
import { MemberLink, Table } from "./tables";
import { subtractMillisecond } from "./times";

export function TracePage({ changeId }: { changeId: string }) {
  return (
    <Query<Schemas["Trace"]>
      path={encodePath`/v1/identity/changes/${changeId}/trace`}
      load={loadJoined}
    >
      {(trace, reload) => {
        const { kind, fromMemberId, intoMemberId, actor, reason, systemTime } = trace.change;
        const before = subtractMillisecond(systemTime);
        return (
          <>
            <header class="row">
              <div class="fill">
                <h1>Trace of a {kind}</h1>
                <p>
                  From <MemberLink memberId={fromMemberId} /> (
                  <a href={formatRoute("members", fromMemberId, { asOf: before })}>
                    before the {kind}
                  </a>
                  ) to <MemberLink memberId={intoMemberId} />, by {actor},{" "}
                  <Time value={systemTime} />
                </p>
                <p class="note">Reason: {reason}</p>
              </div>
              <button type="button" onClick={reload}>
                Refresh
              </button>
            </header>
            <TraceView trace={trace} />
          </>
        );
      }}
    </Query>
  );
}

function ChangeTable({ changes }: { changes: Schemas["IdentityChange"][] }) {
  return (
    <Table
      rows={changes}
      columns={{
        Trace: ({ changeId }) => <a href={formatRoute("identity", changeId)}>{changeId}</a>,
        Kind: (change) => formatLabel(change.kind),
        From: (change) => <MemberLink memberId={change.fromMemberId} />,
        To: (change) => <MemberLink memberId={change.intoMemberId} />,
        Reason: (change) => change.reason,
        By: (change) => change.actor,
        Time: (change) => <Time value={change.systemTime} />,
      }}
    />
  );
}

export function IdentityPage() {
  return (
    <>
      <h1>Identity</h1>
      {hasPermission("correctData") && (
        <p class="muted">To split a member, open the member and choose “Split this member”.</p>
      )}
      <Panel title="Merges and splits">
        <PagedQuery<Schemas["IdentityChangePage"]> path="/v1/identity/changes?limit=100">
          {(pages) => <ChangeTable changes={pages.flatMap((page) => page.changes)} />}
        </PagedQuery>
      </Panel>
    </>
  );
}
