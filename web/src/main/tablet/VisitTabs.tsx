import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import {
  type ChartGroup,
  ChartPanel,
  explainGaps,
  findSubject,
  type SectionName,
} from "../shared/chart";
import { Notice } from "../shared/components";
import { formatFactValue } from "../shared/format";
import { NoticeSlot } from "../shared/NoticeTray";
import type { Schemas } from "../shared/schemas";
import { type ClockReading, explainAging } from "./clock";
import { AllergyForm, DrugAnswer, DrugForm, OwnFindings, VitalsForm } from "./FindingForms";
import { findDrugAnswer, listAllergens, type OwnFinding } from "./findings";
import type { OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";
import { useRecorder } from "./recorder";
import type { ActiveSession } from "./state";

const TAB_NAMES = ["Advice", "Medications", "Vitals", "Allergies", "History"] as const;

interface Props {
  payload: MemberPackage;
  session: ActiveSession;
  ownEntries: OutboxEntry[];
  clock: ClockReading;
  getTimeMs(): number;
  onQueued(): void;
  /** The advice. */
  children: ComponentChildren;
}

function AllergyLine({
  section,
  aging,
  findings,
  isRetracted,
}: {
  section: Schemas["ChartSection"];
  aging: string | null;
  findings: OwnFinding[];
  isRetracted(item: Schemas["ChartItem"]): boolean;
}) {
  const { certain, inReview, denials } = listAllergens(section, findings, isRetracted);
  const hasGaps = !!explainGaps(section, aging);
  return certain.length + inReview.length > 0 ? (
    <p class="allergy-line critical">
      {certain.length > 0 && <strong>Allergic to {certain.join("; ")}</strong>}
      {certain.length > 0 && inReview.length > 0 && ". "}
      {inReview.length > 0 && (
        <strong>Possibly allergic to {inReview.join("; ")}, which awaits review</strong>
      )}
      {hasGaps && " (there may be more)"}
    </p>
  ) : (
    <p class={`allergy-line ${hasGaps ? "warning" : "neutral"}`}>
      {hasGaps ? "Allergies are unknown" : denials.join("; ") || "No allergy is recorded"}
    </p>
  );
}

/** The parts of one member's visit. A package of an earlier release has only advice. */
export function VisitTabs({
  payload,
  session,
  ownEntries,
  clock,
  getTimeMs,
  onQueued,
  children,
}: Props) {
  const [tab, setTab] = useState<(typeof TAB_NAMES)[number]>("Advice");
  const recorder = useRecorder(payload, session, ownEntries, getTimeMs, onQueued);
  const { chart } = payload;
  if (!chart) {
    return <>{children}</>;
  }
  const getPanelProps = (name: SectionName) => ({
    name,
    section: chart[name],
    aging: explainAging(chart[name], payload, clock),
    isRetracted: ({ author, recordId, disputed }: Schemas["ChartItem"]) =>
      !disputed &&
      author === session.clinicianId &&
      !recorder.findings.some(({ observation }) => observation.recordId === recordId),
  });
  const findAnswer = (group: ChartGroup) =>
    findDrugAnswer(group, recorder.findings, session.clinicianId, getTimeMs());
  // A line for the pressed button would move the later rows when the answer syncs.
  const isBareAnswer = (item: Schemas["ChartItem"], group: ChartGroup) =>
    !!item.author &&
    item.recordId === findAnswer(group)?.observation.recordId &&
    item.recordId !== findSubject(group).recordId &&
    !(item.directions || item.details || formatFactValue(item));
  return (
    <>
      <AllergyLine {...getPanelProps("allergies")} findings={recorder.findings} />
      <div class="tabs" role="tablist">
        {TAB_NAMES.map((name) => (
          <button
            key={name}
            type="button"
            role="tab"
            aria-selected={name === tab}
            onClick={() => setTab(name)}
          >
            {name}
            {name === "Advice" && ` (${payload.recommendations.length})`}
          </button>
        ))}
      </div>
      <div class="stack" role="tabpanel" key={tab}>
        {tab === "Advice" && (
          <NoticeSlot>
            {recorder.findings.some(({ isUnsent }) => isUnsent) && (
              <Notice tone="warning">
                The rules have not seen your unsent findings. Sync to have them checked.
              </Notice>
            )}
          </NoticeSlot>
        )}
        {tab === "Advice" && children}
        {tab === "Medications" && (
          <>
            <ChartPanel
              {...getPanelProps("medications")}
              renderControls={(group) => (
                <DrugAnswer
                  group={group}
                  answer={findAnswer(group)}
                  clinicianId={session.clinicianId}
                  recorder={recorder}
                />
              )}
              isShownByControls={isBareAnswer}
            />
            <DrugForm recorder={recorder} />
            <OwnFindings type="medicationStatement" recorder={recorder} />
          </>
        )}
        {tab === "Vitals" && (
          <>
            <VitalsForm recorder={recorder} />
            <OwnFindings type="vital" recorder={recorder} />
            <ChartPanel {...getPanelProps("vitals")} />
          </>
        )}
        {tab === "Allergies" && (
          <>
            <ChartPanel {...getPanelProps("allergies")} />
            <AllergyForm recorder={recorder} section={chart.allergies} />
            <OwnFindings type="allergy" recorder={recorder} />
          </>
        )}
        {tab === "History" && (
          <>
            <ChartPanel {...getPanelProps("conditions")} />
            <ChartPanel {...getPanelProps("results")} />
          </>
        )}
      </div>
    </>
  );
}
