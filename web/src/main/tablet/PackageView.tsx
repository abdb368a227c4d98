import { ActionNotes, Badge, Notice, Time, VerdictText } from "../shared/components";
import { DISPOSITIONS, formatDemographics, formatLabel } from "../shared/format";
import { FreshnessNotice, RecommendationCard, sortBySeverity } from "../shared/recommendations";
import type { Schemas } from "../shared/schemas";
import { type ClockReading, type ClockReference, estimateSystemTime, explainAging } from "./clock";
import { type Decision, DecisionForm, type Draft } from "./DecisionForm";
import { listCurrentItems } from "./dispositions";
import { appendEntry, type Outbox, type OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";
import { updateState } from "./storage";

interface Props {
  payload: MemberPackage;
  outbox: Outbox;
  clock: ClockReading;
  lastDownload: ClockReference;
  drafts: Draft[];
  onDraftChange(recommendationId: string, draft?: Draft): void;
  onQueued(): void;
}

function LaterDecision({ entry: { action, result } }: { entry: OutboxEntry }) {
  return (
    <div role="status">
      {result ? (
        <VerdictText verdict={result} />
      ) : (
        action.kind && (
          <Badge tone="info">{formatLabel(DISPOSITIONS[action.kind])}, waiting to sync</Badge>
        )
      )}{" "}
      {action.occurredAt && <Time value={action.occurredAt} />}
      {action.deferUntil && (
        <>
          , until <Time value={action.deferUntil} />
        </>
      )}
      <ActionNotes action={action} />
    </div>
  );
}

export function PackageView({
  payload,
  outbox,
  clock,
  lastDownload,
  drafts,
  onDraftChange,
  onQueued,
}: Props) {
  const { memberId, packageId, member } = payload;
  const memberName = member.name || memberId;
  const aging = explainAging(payload, payload, clock);
  const sorted = { ...payload, recommendations: sortBySeverity(payload.recommendations) };

  async function queueDecision(recommendation: Schemas["Recommendation"], decision: Decision) {
    await updateState((state) => {
      if (
        !state.token ||
        state.deviceId !== payload.deviceId ||
        (state.clinicianId && payload.clinicianId && state.clinicianId !== payload.clinicianId) ||
        !state.lastDownload
      ) {
        throw new Error(`This tablet is no longer signed in as ${payload.deviceId}`);
      }
      const action = {
        ...decision,
        memberId,
        packageId,
        recommendationId: recommendation.recommendationId,
        recommendationVersion: recommendation.version,
        occurredAt: new Date(estimateSystemTime(state.lastDownload, Date.now())).toISOString(),
      };
      appendEntry(state.outbox, { action, memberName, summary: recommendation.summary });
    });
    onQueued();
  }

  return (
    <>
      <header>
        <h1>{memberName}</h1>
        <p class="muted">
          {formatDemographics(member)} · {memberId}
        </p>
        <small>
          Signature verified · issued <Time value={payload.systemTime} />
        </small>
      </header>
      <FreshnessNotice advice={payload} />
      {aging && (
        <Notice tone="warning">
          {aging} Cannot assess any rule: no alert does not mean no risk. Sync before relying on it.
        </Notice>
      )}
      {payload.recommendations.length === 0 && (
        <p class="panel">This package has no recommendations.</p>
      )}
      {listCurrentItems(sorted, outbox, clock.systemTimeMs).map(
        ({ recommendation, laterEntry }) => {
          const { recommendationId, stale } = recommendation;
          return (
            <RecommendationCard
              key={recommendationId}
              recommendation={recommendation}
              isStale={stale || explainAging(recommendation, payload, clock) !== null}
              hidesRuleId
            >
              {laterEntry && <LaterDecision entry={laterEntry} />}
              <DecisionForm
                memberName={memberName}
                recommendation={recommendation}
                draft={drafts.find(({ seen }) => seen.recommendationId === recommendationId)}
                nowMs={estimateSystemTime(lastDownload, Date.now())}
                onChange={(draft) => onDraftChange(recommendationId, draft)}
                onDecide={(decision) => queueDecision(recommendation, decision)}
              />
            </RecommendationCard>
          );
        },
      )}
    </>
  );
}
