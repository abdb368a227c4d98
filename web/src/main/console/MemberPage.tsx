import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { Badge, Notice, Panel, Time } from "../shared/components";
import {
  formatCauses,
  formatCount,
  formatDemographics,
  formatLabel,
  formatWithdrawal,
} from "../shared/format";
import { appendQuery, encodePath } from "../shared/http";
import { Evidence } from "../shared/recommendations";
import type { Schemas } from "../shared/schemas";
import { AdviceView } from "./AdviceView";
import { ActionTable } from "./actions";
import { DownloadButton } from "./DownloadButton";
import { type Edit, EditAt, EditText, formatEditsPath, formatIdentifier, loadEdits } from "./edits";
import { PackageList } from "./PackagePage";
import { PossibleMatches } from "./PossibleMatches";
import { ProbableMatches } from "./ProbableMatches";
import { loadJoined, PagedQuery, Query } from "./queries";
import { formatRoute } from "./routes";
import { callApi, hasPermission } from "./session";
import { TimeControls } from "./TimeControls";
import { Timeline } from "./Timeline";
import { MemberLink, Table } from "./tables";

interface Snapshot {
  memberId: string;
  asOf: string;
}

type EditedSnapshot = Snapshot & { edits: Edit[] };

function VersionItem({ version, edits }: { version: Schemas["Version"]; edits: Edit[] }) {
  return (
    <details class="version">
      <summary>
        Version {version.version}{" "}
        <Badge tone={version.severity}>{formatLabel(version.severity)}</Badge> issued{" "}
        <Time value={version.systemTime} /> {version.withdrawnAt && <Badge>Withdrawn</Badge>}
      </summary>
      <div class="stack">
        <p>{version.summary}</p>
        {version.withdrawnAt && (
          <p>{formatWithdrawal(version.withdrawnAt, version.withdrawalCauses)}</p>
        )}
        <EditAt edits={edits} systemTime={version.withdrawnAt} />
        <small>
          Issued after {formatCauses(version.causes)} · rule version {version.ruleVersion} ·
          identity version {version.identityVersion} ·{" "}
          <a href={formatRoute("members", version.memberId, { asOf: version.systemTime })}>
            Open the member as of then
          </a>
        </small>
        <Evidence evidence={version} />
      </div>
    </details>
  );
}

function VersionList({ memberId, asOf, edits, ruleId }: EditedSnapshot & { ruleId: string }) {
  const path = encodePath`/v1/members/${memberId}/recommendations/${`${memberId}:${ruleId}`}/versions`;
  return (
    <Query<Schemas["VersionList"]> path={appendQuery(path, { asOf })} load={loadJoined}>
      {({ versions }) =>
        versions
          .toSorted((a, b) => b.version - a.version)
          .map((version) => <VersionItem key={version.version} version={version} edits={edits} />)
      }
    </Query>
  );
}

/** Covers every rule that has fired, because a withdrawn recommendation has versions but no card. */
function VersionHistory({
  latest,
  ...snapshot
}: EditedSnapshot & { latest: Schemas["Version"][] }) {
  const [ruleId, setRuleId] = useState(latest[0]?.ruleId);
  return ruleId ? (
    <>
      <label>
        Rules that have fired
        <select value={ruleId} onChange={(event) => setRuleId(event.currentTarget.value)}>
          {latest.map((item) => (
            <option key={item.ruleId} value={item.ruleId}>
              {formatLabel(item.ruleId)}: {formatCount(item.version, "version")},{" "}
              {item.withdrawnAt ? "withdrawn" : "standing"}
            </option>
          ))}
        </select>
      </label>
      <VersionList {...snapshot} ruleId={ruleId} />
    </>
  ) : (
    <p class="muted">No rule has ever fired for this member.</p>
  );
}

/** Without `onChange`, the member cannot be changed from here. */
function Recommendations({
  memberId,
  asOf,
  edits,
  onChange,
}: EditedSnapshot & { onChange?(): void }) {
  return (
    <>
      <Query<Schemas["AdviceReply"]>
        path={encodePath`/v1/members/${memberId}/recommendations?asOf=${asOf}`}
      >
        {(advice) => (
          <>
            <AdviceView advice={advice} />
            {onChange && <ProbableMatches advice={advice} onChange={onChange} />}
          </>
        )}
      </Query>
      <Panel title="Version history">
        <Query<Schemas["VersionList"]>
          path={encodePath`/v1/members/${memberId}/versions?asOf=${asOf}`}
        >
          {({ versions }) => (
            <VersionHistory memberId={memberId} asOf={asOf} edits={edits} latest={versions} />
          )}
        </Query>
      </Panel>
    </>
  );
}

function Actions({ memberId, asOf }: Snapshot) {
  return (
    <PagedQuery<Schemas["ActionPage"]>
      path={encodePath`/v1/members/${memberId}/actions?asOf=${asOf}`}
    >
      {(pages) => (
        <ActionTable actions={pages.flatMap((page) => page.actions)} memberId={memberId} />
      )}
    </PagedQuery>
  );
}

function MemberHeader({ member, isPast }: { member: Schemas["MemberReply"]; isPast: boolean }) {
  const { memberId } = member;
  return (
    <header class="stack">
      <div class="row">
        <div class="fill">
          <h1>{member.name || memberId}</h1>
          <p class="muted">
            {formatDemographics(member)} · {memberId} · identity version {member.identityVersion}
          </p>
        </div>
        <DownloadButton
          label="Export"
          fileName={`member-${memberId}.json`}
          loadText={async () =>
            JSON.stringify(
              await loadJoined(encodePath`/v1/members/${memberId}/export?asOf=${member.asOf}`),
              null,
              2,
            )
          }
        />
        <a href={formatRoute("reviews", memberId)}>Reviews</a>
        {hasPermission("readAudit") && (
          <>
            ·<a href={formatRoute("audit", memberId)}>Audit trail</a>
          </>
        )}
        {hasPermission("correctData") && !member.mergedInto && (
          <>
            ·<a href={formatRoute("split", memberId)}>Split this member</a>
          </>
        )}
      </div>
      <p class="row">
        {member.identifiers.map((identifier) => (
          <Badge key={identifier}>{formatIdentifier(identifier)}</Badge>
        ))}
      </p>
      {member.mergedInto && (
        <Notice tone="info">
          <p>
            Merged into <MemberLink memberId={member.mergedInto} />.
          </p>
        </Notice>
      )}
      {isPast && (
        <Notice tone="info">
          <p>
            This is what the ledger knew at <Time value={member.asOf} />.
          </p>
        </Notice>
      )}
    </header>
  );
}

/** Returns the members that had, at `asOf`, the patient ids that `memberPath` has now. */
async function loadEarlierMemberIds(memberPath: string, asOf: string): Promise<string[]> {
  const { identifiers } = await callApi<Schemas["MemberReply"]>(memberPath);
  const { links } = await callApi<Schemas["LinkList"]>(
    appendQuery("/v1/identity/lookups", { asOf }),
    { identifiers },
  );
  return [...new Set(links.flatMap((link) => link.memberId ?? []))];
}

/** Renders `children` only together with its notices, which would otherwise move them. */
function EarlierMembers({ memberId, asOf, children }: Snapshot & { children: ComponentChildren }) {
  if (!asOf) {
    return children;
  }
  return (
    <Query<string[]>
      key={asOf}
      path={encodePath`/v1/members/${memberId}`}
      load={(path) => loadEarlierMemberIds(path, asOf)}
    >
      {(ids) => (
        <>
          {ids
            .filter((id) => id !== memberId)
            .map((id) => (
              <Notice key={id} tone="warning">
                <p>
                  At that time, some of these patient ids belonged to{" "}
                  <a href={formatRoute("members", id, { asOf })}>member {id}</a>, which has their
                  packages and actions.
                </p>
              </Notice>
            ))}
          {children}
        </>
      )}
    </Query>
  );
}

function MemberColumns({
  validAt,
  onChange,
  ...snapshot
}: EditedSnapshot & { validAt: string; onChange?(): void }) {
  return (
    <div class="member-columns">
      <div class="stack">
        <Recommendations {...snapshot} onChange={onChange} />
        <Panel title="Changes to this member">
          <Table
            rows={snapshot.edits}
            columns={{ "Newest first": (edit) => <EditText edit={edit} /> }}
          />
        </Panel>
      </div>
      <div class="stack">
        <Panel title="Timeline">
          <Timeline {...snapshot} validAt={validAt} />
        </Panel>
        <Panel title="Actions">
          <Actions {...snapshot} />
        </Panel>
        <Panel title="Packages that tablets received">
          <PackageList {...snapshot} />
        </Panel>
      </div>
    </div>
  );
}

export function MemberPage({ memberId, asOf, validAt }: Snapshot & { validAt: string }) {
  return (
    <>
      <TimeControls memberId={memberId} asOf={asOf} validAt={validAt} />
      <EarlierMembers memberId={memberId} asOf={asOf}>
        <Query<Schemas["MemberReply"]>
          path={appendQuery(encodePath`/v1/members/${memberId}`, { asOf })}
        >
          {(member, reload) => (
            // Every part reads as of the member reply's time, so the page is one snapshot.
            <>
              <MemberHeader member={member} isPast={asOf !== ""} />
              <PossibleMatches {...member} />
              <Query path={formatEditsPath(memberId, member.asOf)} load={loadEdits}>
                {(edits) => (
                  <MemberColumns
                    onChange={!asOf && hasPermission("correctData") ? reload : undefined}
                    memberId={memberId}
                    asOf={member.asOf}
                    edits={edits}
                    validAt={validAt}
                  />
                )}
              </Query>
            </>
          )}
        </Query>
      </EarlierMembers>
    </>
  );
}
