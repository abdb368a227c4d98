import type { ComponentChildren } from "preact";
import { Badge, FactText, Notice, Time } from "./components";
import {
  formatCount,
  formatDecision,
  formatDuration,
  formatLabel,
  formatTime,
  isClinicianReading,
} from "./format";
import type { Schemas } from "./schemas";

/** What the FHIR importer stores for a problem without a date. */
const UNKNOWN_START = "1900-01-01";

export function StartTime({ fact: { validFrom } }: { fact: { validFrom?: string } }) {
  return validFrom === UNKNOWN_START ? (
    "without a date"
  ) : validFrom ? (
    <Time value={validFrom} />
  ) : null;
}

export function FactLine({ fact }: { fact: Schemas["Fact"] }) {
  return (
    <>
      <FactText fact={fact} /> {fact.contradicted && <Badge tone="warning">Contradicted</Badge>}
      {fact.details && <small>{fact.details}</small>}
      <small>
        {fact.type && `${formatLabel(fact.type)} · `}
        <StartTime fact={fact} />
        {fact.validTo && !(fact.author && isClinicianReading()) && (
          <>
            {" "}
            to <Time value={fact.validTo} />
          </>
        )}{" "}
        · {fact.author ? `Visit by ${fact.author}` : fact.sourceId}
        {fact.revision > 1 && !isClinicianReading() && ` · revision ${fact.revision}`}
      </small>
    </>
  );
}

type DisputeTest = (fact: Schemas["Fact"]) => boolean;

/** A version is immutable, so only the chart and the unassessed rules say what is disputed now. */
export function createDisputeTest({
  cannotAssess,
  chart,
}: Pick<Schemas["Advice"], "cannotAssess"> & { chart?: Schemas["Chart"] }): DisputeTest {
  const disputed = [
    ...cannotAssess.flatMap(({ records = [] }) => records.filter((record) => record.quarantineId)),
    ...Object.values(chart ?? {}).flatMap(({ items }) => items.filter((item) => item.disputed)),
  ];
  return (fact) =>
    disputed.some(
      ({ sourceId, patientId, recordId }) =>
        sourceId === fact.sourceId && patientId === fact.patientId && recordId === fact.recordId,
    );
}

function EvidenceList(props: {
  title: string;
  facts: Schemas["Fact"][];
  omittedCount?: number;
  isDisputed?: DisputeTest;
}) {
  return (
    <div>
      <h4>{props.title}</h4>
      {props.facts.length === 0 && <p class="muted">None recorded</p>}
      <ul class="facts">
        {props.facts.map((fact) => (
          <li key={fact}>
            {props.isDisputed?.(fact) && <Badge tone="warning">Disputed</Badge>}{" "}
            <FactLine fact={fact} />
          </li>
        ))}
      </ul>
      {!!props.omittedCount && <p class="muted">and {props.omittedCount} more</p>}
    </div>
  );
}

export function Evidence({
  evidence,
  isDisputed,
}: {
  evidence: Schemas["Evidence"];
  isDisputed?: DisputeTest;
}) {
  const watermarks = Object.entries(evidence.watermarks);
  return (
    <>
      <div class="columns">
        <EvidenceList
          title="Supporting"
          facts={evidence.supporting}
          omittedCount={evidence.supportingOmitted}
          isDisputed={isDisputed}
        />
        <EvidenceList
          title="Contradicting"
          facts={evidence.contradicting}
          omittedCount={evidence.contradictingOmitted}
          isDisputed={isDisputed}
        />
      </div>
      <details>
        <summary>
          {isClinicianReading() ? "Completeness" : "Watermarks"} of{" "}
          {formatCount(watermarks.length + (evidence.watermarksOmitted ?? 0), "source")}
        </summary>
        <ul class="facts">
          {watermarks.map(([sourceId, watermark]) => (
            <li key={sourceId}>
              {sourceId}: {watermark ? <Time value={watermark} /> : "none"}
            </li>
          ))}
          {!!evidence.watermarksOmitted && (
            <li>{evidence.watermarksOmitted} more, none older than these</li>
          )}
        </ul>
      </details>
    </>
  );
}

export function RecommendationCard(props: {
  recommendation: Schemas["Recommendation"];
  isStale: boolean;
  isDisputed: DisputeTest;
  children?: ComponentChildren;
}) {
  const { severity, summary, ruleId, version, disposition, decision, previousDecision } =
    props.recommendation;
  return (
    <article class={`card severity-${severity}`} aria-label={ruleId}>
      <p class="row">
        <Badge tone={severity}>{formatLabel(severity)}</Badge>
        {props.isStale && <Badge tone="warning">Stale</Badge>}
        {disposition !== "open" && <Badge tone="success">{formatLabel(disposition)}</Badge>}
        <span class="muted">
          {isClinicianReading() ? "Version" : `${ruleId} · version`} {version}
        </span>
      </p>
      <h3>{summary}</h3>
      {decision && <p class="muted">Last {formatDecision(decision)}</p>}
      {previousDecision && (
        <p class="muted">
          Version {previousDecision.version} was {formatDecision(previousDecision)}
        </p>
      )}
      <Evidence evidence={props.recommendation} isDisputed={props.isDisputed} />
      {props.children}
    </article>
  );
}

const SEVERITY_RANKS = { critical: 0, warning: 1, info: 2 };

export function sortBySeverity(recommendations: Schemas["Recommendation"][]) {
  return recommendations.toSorted(
    (a, b) => SEVERITY_RANKS[a.severity] - SEVERITY_RANKS[b.severity],
  );
}

function explainStaleReason(
  { reason, sourceId, kind }: Schemas["StaleReason"],
  { currentWatermarks }: Schemas["Advice"],
  nowMs?: number,
): string {
  if (reason === "pendingRecompute") {
    return "New data has not been evaluated yet.";
  }
  if (!sourceId) {
    return `No ${kind} feed covers this member.`;
  }
  const watermark = currentWatermarks?.[sourceId];
  if (!watermark) {
    return `The feed ${sourceId} is behind by an unknown time.`;
  }
  const lag = nowMs === undefined ? "" : ` by ${formatDuration(nowMs - Date.parse(watermark))}`;
  return `The feed ${sourceId} is behind${lag}: it is complete only through ${formatTime(watermark)}.`;
}

const UNKNOWN_RECORD_LABELS = {
  unclassifiedCode: "Not recognized",
  noUsableResult: "No usable result",
  quarantined: "Needs review",
  unconfirmedOrder: "Order with an unknown end",
  unlinkedPatient: "Records are probably missing",
};

function describeUnknownRecord({
  reason,
  type,
}: Pick<Schemas["Fact"], "type"> & { reason: keyof typeof UNKNOWN_RECORD_LABELS }): string {
  return reason === "unconfirmedOrder" && type === "medicationDispense"
    ? "Fill with an unknown supply"
    : UNKNOWN_RECORD_LABELS[reason];
}

/** Shows the rules that the same records may affect, and those records. */
function UnassessedRules({ rules }: { rules: Schemas["CannotAssess"][] }) {
  const { records = [], recordCount = 0 } = rules[0] ?? {};
  const formatRule = ({ title, ruleId, indeterminate }: Schemas["CannotAssess"]) =>
    (title || formatLabel(ruleId)) +
    (indeterminate && recordCount === 0 ? " (value not comparable)" : "");
  return (
    <div>
      <p>Cannot assess: {rules.map(formatRule).join("; ")}.</p>
      <ul class="facts">
        {records.map((record) => (
          <li key={record}>
            <strong>{describeUnknownRecord(record)}:</strong> <FactLine fact={record} />
          </li>
        ))}
        {recordCount > records.length && <li>and {recordCount - records.length} more</li>}
      </ul>
    </div>
  );
}

/** Shows what the server flagged, so that an empty list is never read as an all-clear. */
export function FreshnessNotice({ advice, nowMs }: { advice: Schemas["Advice"]; nowMs?: number }) {
  if (!advice.stale && advice.cannotAssess.length === 0) {
    return null;
  }
  const rulesByRecords = new Map<string, Schemas["CannotAssess"][]>();
  for (const rule of advice.cannotAssess) {
    const key = JSON.stringify([rule.records, rule.recordCount]);
    rulesByRecords.set(key, [...(rulesByRecords.get(key) ?? []), rule]);
  }
  return (
    <Notice tone="warning">
      {advice.stale && (
        <p>
          <strong>Data may be missing.</strong>{" "}
          {advice.staleReasons.map((reason) => explainStaleReason(reason, advice, nowMs)).join(" ")}
        </p>
      )}
      {rulesByRecords.size > 0 && <strong>No alert does not mean no risk.</strong>}
      {[...rulesByRecords].map(([key, rules]) => (
        <UnassessedRules key={key} rules={rules} />
      ))}
    </Notice>
  );
}
