import { useState } from "preact/hooks";
import { Badge, Notice, Panel, Time } from "../shared/components";
import { formatDemographics, formatLabel } from "../shared/format";
import { appendQuery, encodePath } from "../shared/http";
import {
  Evidence,
  FreshnessNotice,
  RecommendationCard,
  sortBySeverity,
} from "../shared/recommendations";
import type { Schemas } from "../shared/schemas";
import { loadJoined, PagedQuery, Query } from "./queries";
import { formatRoute } from "./routes";
import { TimeControls } from "./TimeControls";
import { Timeline } from "./Timeline";
import { ActionTable, MemberLink } from "./tables";

interface Snapshot {
  memberId: string;
  asOf: string;
}

function VersionItem({ version }: { version: Schemas["Version"] }) {
  return (
    <details class="version">
      <summary>
        Version {version.version}{" "}
        <Badge tone={version.severity}>{formatLabel(version.severity)}</Badge>{" "}
        <Time value={version.systemTime} showsSeconds />{" "}
        {version.withdrawnAt && <Badge>Withdrawn</Badge>}
      </summary>
      <div class="stack">
        <p>{version.summary}</p>
        <small>
          Caused by {version.causes.map(formatLabel).join(", ").toLowerCase()} · rule version{" "}
          {version.ruleVersion} · identity version {version.identityVersion} ·{" "}
          <a href={formatRoute("members", version.memberId, { asOf: version.systemTime })}>
            Open the member as of then
          </a>
        </small>
        <Evidence evidence={version} />
      </div>
    </details>
  );
}

function VersionList({ memberId, asOf, ruleId }: Snapshot & { ruleId: string }) {
  const path = encodePath`/v1/members/${memberId}/recommendations/${`${memberId}:${ruleId}`}/versions`;
  return (
    <Query<Schemas["VersionList"]> path={appendQuery(path, { asOf })} load={loadJoined}>
      {({ versions }) =>
        versions.length === 0 ? (
          <p class="muted">This rule has never fired for this member.</p>
        ) : (
          versions
            .toSorted((a, b) => b.version - a.version)
            .map((version) => <VersionItem key={version.version} version={version} />)
        )
      }
    </Query>
  );
}

/** Covers every rule, because a withdrawn recommendation has versions but no card. */
function VersionHistory({ initialRuleId, ...snapshot }: Snapshot & { initialRuleId: string }) {
  const [ruleId, setRuleId] = useState(initialRuleId);
  return (
    <Panel title="Version history">
      <Query<Schemas["ActiveRules"]> path={appendQuery("/v1/rules", { asOf: snapshot.asOf })}>
        {({ rules }) => (
          <label>
            Rule
            <select value={ruleId} onChange={(event) => setRuleId(event.currentTarget.value)}>
              <option value="">Select a rule</option>
              {rules.map((rule) => (
                <option key={rule.ruleId} value={rule.ruleId}>
                  {rule.title}
                </option>
              ))}
            </select>
          </label>
        )}
      </Query>
      {ruleId && <VersionList {...snapshot} ruleId={ruleId} />}
    </Panel>
  );
}

function Recommendations(snapshot: Snapshot) {
  const path = encodePath`/v1/members/${snapshot.memberId}/recommendations?asOf=${snapshot.asOf}`;
  return (
    <Query<Schemas["AdviceReply"]> path={path}>
      {(advice) => {
        const recommendations = sortBySeverity(advice.recommendations);
        return (
          <>
            <FreshnessNotice advice={advice} />
            {recommendations.length === 0 && <p class="panel">No standing recommendation.</p>}
            {recommendations.map((item) => (
              <RecommendationCard key={item.ruleId} recommendation={item} isStale={item.stale} />
            ))}
            <VersionHistory {...snapshot} initialRuleId={recommendations[0]?.ruleId ?? ""} />
          </>
        );
      }}
    </Query>
  );
}

function Actions({ memberId, asOf }: Snapshot) {
  return (
    <PagedQuery<Schemas["ActionPage"]>
      path={encodePath`/v1/members/${memberId}/actions?asOf=${asOf}`}
    >
      {(pages) => <ActionTable actions={pages.flatMap((page) => page.actions)} />}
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
        <a href={formatRoute("reviews", memberId)}>Reviews</a>·
        <a href={formatRoute("split", memberId)}>Split this member</a>
      </div>
      <p class="row">
        {member.identifiers.map((identifier) => (
          <Badge key={identifier}>
            {identifier.sourceId}: {identifier.patientId}
          </Badge>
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
            This is what the ledger knew at <Time value={member.asOf} showsSeconds />.
          </p>
        </Notice>
      )}
    </header>
  );
}

export function MemberPage({ memberId, asOf, validAt }: Snapshot & { validAt: string }) {
  return (
    <>
      <TimeControls memberId={memberId} asOf={asOf} validAt={validAt} />
      <Query<Schemas["MemberReply"]>
        path={appendQuery(encodePath`/v1/members/${memberId}`, { asOf })}
      >
        {(member) => (
          // Every part reads as of the member reply's time, so the page is one snapshot.
          <>
            <MemberHeader member={member} isPast={asOf !== ""} />
            <div class="member-columns">
              <div class="stack">
                <Recommendations memberId={memberId} asOf={member.asOf} />
              </div>
              <div class="stack">
                <Panel title="Timeline">
                  <Timeline memberId={memberId} asOf={member.asOf} validAt={validAt} />
                </Panel>
                <Panel title="Actions">
                  <Actions memberId={memberId} asOf={member.asOf} />
                </Panel>
              </div>
            </div>
          </>
        )}
      </Query>
    </>
  );
}
