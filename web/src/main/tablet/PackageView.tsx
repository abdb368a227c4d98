import { ActionNotes, Badge, Notice, Time, VerdictText } from "../shared/components";
import { DISPOSITIONS, formatDemographics, formatLabel, isDecisionKind } from "../shared/format";
import { NoticeSlot } from "../shared/NoticeTray";
import {
  createDisputeTest,
  FreshnessNotice,
  RecommendationCard,
  sortBySeverity,
} from "../shared/recommendations";
import type { Schemas } from "../shared/schemas";
import { type ClockReading, type ClockReference, estimateSystemTime, explainAging } from "./clock";
import { type Decision, DecisionForm } from "./DecisionForm";
import { listCurrentItems } from "./dispositions";
import { getNextDraftId, replaceDraft, requireUnsavedDrafts } from "./drafts";
import { listSupersedingFindings } from "./findings";
import { appendEntry, type OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";
import { type ActiveSession, type Draft, getOutbox } from "./state";
import { updateSession } from "./storage";
import { VisitTabs } from "./VisitTabs";

interface Props {
  payload: MemberPackage;
  session: ActiveSession;
  ownEntries: OutboxEntry[];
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
        isDecisionKind(action.kind) && (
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
  session,
  ownEntries,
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

  const unsentTimes = ownEntries.flatMap(
    ({ action, result }) => (!result && action.occurredAt) || [],
  );
  const getTimeMs = () => estimateSystemTime(lastDownload, Date.now(), clock, unsentTimes);

  async function queueDecision(
    recommendation: Schemas["Recommendation"],
    decision: Decision,
    draftId: string,
  ) {
    await updateSession(session, (state) => {
      requireUnsavedDrafts(state, [draftId]);
      const { deviceId, clinicianId, data } = state.session;
      const action = {
        ...decision,
        memberId,
        packageId,
        recommendationId: recommendation.recommendationId,
        recommendationVersion: recommendation.version,
        occurredAt: new Date(getTimeMs()).toISOString(),
      };
      appendEntry(getOutbox(state, deviceId), {
        deviceId,
        clinicianId,
        action,
        memberName,
        summary: recommendation.summary,
        draftIds: [draftId],
      });
      data.drafts = replaceDraft(data.drafts, recommendation.recommendationId);
    });
    onQueued();
  }

  return (
    <>
      <header>
        <h1>{memberName}</h1>
        <p class="muted">
          {formatDemographics(member)} · Member number {memberId}
        </p>
        <small>
          Signature verified · issued <Time value={payload.systemTime} />
        </small>
      </header>
      <VisitTabs
        key={`${payload.identityVersion} ${memberId}`}
        payload={payload}
        session={session}
        ownEntries={ownEntries}
        clock={clock}
        getTimeMs={getTimeMs}
        onQueued={onQueued}
      >
        <NoticeSlot label="Advice">
          <FreshnessNotice advice={payload} nowMs={clock.systemTimeMs} />
        </NoticeSlot>
        <NoticeSlot label="Advice">
          {aging && (
            <Notice tone="warning">
              {aging} Cannot assess any rule: no alert does not mean no risk. Sync before relying on
              it.
            </Notice>
          )}
        </NoticeSlot>
        {payload.recommendations.length === 0 && (
          <p class="panel">This package has no recommendations.</p>
        )}
        {listCurrentItems(sorted, ownEntries, clock.systemTimeMs).map(
          ({ recommendation, laterEntry, decidedEntry }) => {
            const { recommendationId, stale } = recommendation;
            return (
              <RecommendationCard
                key={recommendationId}
                recommendation={recommendation}
                isStale={stale || explainAging(recommendation, payload, clock) !== null}
                isDisputed={createDisputeTest(payload)}
              >
                {decidedEntry && <ActionNotes action={decidedEntry.action} />}
                {laterEntry && <LaterDecision entry={laterEntry} />}
                <DecisionForm
                  member={{ memberId, packageId, memberName }}
                  recommendation={recommendation}
                  draft={drafts.find((draft) => draft.recommendationId === recommendationId)}
                  nextDraftId={getNextDraftId(recommendationId, ownEntries)}
                  supersedingFindings={listSupersedingFindings(
                    recommendation,
                    memberId,
                    ownEntries,
                  )}
                  nowMs={getTimeMs()}
                  onChange={(draft) => onDraftChange(recommendationId, draft)}
                  onDecide={(...values) => queueDecision(recommendation, ...values)}
                />
              </RecommendationCard>
            );
          },
        )}
      </VisitTabs>
    </>
  );
}
