import type { Schemas } from "./schemas";

export const DISPOSITIONS = {
  accept: "accepted",
  dismiss: "dismissed",
  defer: "deferred",
} as const;

export function isDecisionKind(kind?: Schemas["ActionKind"]): kind is Schemas["DecisionKind"] {
  return !!kind && kind in DISPOSITIONS;
}

/** The codes that `overrideReason` may have instead of free text. */
export const DISMISSAL_REASONS = new Map([
  ["prescriberAware", "The prescriber knows"],
  ["alreadyAddressed", "Already addressed"],
  ["patientDeclined", "The patient declined"],
  ["notApplicable", "Does not apply"],
  ["wrongData", "The data is wrong"],
]);

const DURATION_UNITS = [
  ["day", 86_400_000, 3],
  ["hour", 3_600_000, 2],
  ["minute", 60_000, 1],
] as const;

/** Turns `medicationOrder` or `statin-gap` into sentence case. */
export function formatLabel(name: string): string {
  const words = name.replace(/[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`).replaceAll("-", " ");
  return words.charAt(0).toUpperCase() + words.slice(1);
}

export function formatCount(count: number, noun: string): string {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatDuration(durationMs: number): string {
  const match = DURATION_UNITS.find(([, unitMs, minCount]) => durationMs >= unitMs * minCount);
  return match ? formatCount(Math.floor(durationMs / match[1]), match[0]) : "under a minute";
}

/** Formats whole hours or minutes, such as PT48H, in words. Any other ISO 8601 duration stays as it is. */
export function formatIsoDuration(duration: string): string {
  const hours = Number(/^PT(\d+)H$/.exec(duration)?.[1]);
  if (Number.isNaN(hours)) {
    return duration.replace(/^PT(\d+)M$/, (_, minutes) => formatCount(Number(minutes), "minute"));
  }
  return hours > 48 && hours % 24 === 0
    ? formatCount(hours / 24, "day")
    : formatCount(hours, "hour");
}

let readerDeviceId: string | undefined;

/** Says that a clinician reads the texts on `deviceId`, so that they leave out technical ids. */
export function setReaderDevice(deviceId?: string): void {
  readerDeviceId = deviceId;
}

export function isClinicianReading(): boolean {
  return readerDeviceId !== undefined;
}

function formatDevice(deviceId: string): string {
  if (!isClinicianReading()) {
    return deviceId;
  }
  return deviceId === readerDeviceId ? "this tablet" : "another device";
}

/** Drops the braces and brackets of UCUM, as in mL/min/{1.73_m2}, mm[Hg] and [lb_av]. */
export function formatUnit(unit: string): string {
  return unit
    .replace(/\{(.*?)\}/g, (_, annotation: string) => annotation.replaceAll("_", " "))
    .replace(/\[(\w+?)(?:_av|_i|_us)?\]/g, "$1");
}

let formatInstant = (date: Date) =>
  date.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });

/** Replaces the format of every time that the application shows. Call it before rendering. */
export function setInstantFormat(format: typeof formatInstant): void {
  formatInstant = format;
}

/** Formats an instant in the browser's time zone. A partial date has no zone and stays as it is. */
export function formatTime(time: string): string {
  return time.includes("T") ? formatInstant(new Date(time)) : time;
}

/** A death that was stated as a date is stored as midnight UTC. */
export function formatDeathTime(deceasedAt: string): string {
  return formatTime(deceasedAt.replace("T00:00:00Z", ""));
}

export function formatDemographics(member: Schemas["Demographics"]): string {
  const death = member.deceasedAt ? ` · Deceased ${formatDeathTime(member.deceasedAt)}` : "";
  return `Born ${member.birthDate || "on an unknown date"} · ${formatLabel(member.sex)}${death}`;
}

const NEGATIONS: Record<string, string> = {
  allergy: "Allergy ruled out:",
  condition: "Ruled out:",
  medicationDispense: "Not dispensed:",
  medicationOrder: "Do not give",
  medicationStatement: "Not taking",
};

export function findDisplay(fact: Partial<Schemas["Fact"]>): string | undefined {
  return fact.display ?? fact.otherCodings?.find(({ display }) => display)?.display;
}

export function formatFactName(fact: Partial<Schemas["Fact"]>): string {
  const name =
    findDisplay(fact) ??
    fact.codeName ??
    `${formatLabel(fact.type ?? "record")} without a name (${fact.code ?? fact.recordId})`;
  return fact.negated ? `${NEGATIONS[fact.type ?? ""] ?? "Not done:"} ${name}` : name;
}

const QUALIFIER_LABELS = new Map([
  ["nonDrug", "not a drug"],
  ["encounterDiagnosis", "diagnosis of an encounter"],
]);

export function formatFactValue(fact: Partial<Schemas["Fact"]>): string {
  return [
    fact.comparator,
    fact.value,
    fact.unit && formatUnit(fact.unit),
    fact.daysSupply === undefined ? undefined : `${fact.daysSupply}-day supply`,
    fact.qualifiers?.length
      ? `(${fact.qualifiers.map((name) => QUALIFIER_LABELS.get(name) ?? name).join(", ")})`
      : undefined,
  ]
    .filter((part) => part !== undefined)
    .join(" ");
}

export function formatFinding(observation: Schemas["VisitObservation"]): string {
  const verb = { vital: "", allergy: "Allergic to", medicationStatement: "Taking" }[
    observation.type
  ];
  return [
    !observation.negated && verb,
    formatFactName(observation),
    formatFactValue({ ...observation, qualifiers: [] }),
    observation.directions && `(${observation.directions})`,
  ]
    .filter(Boolean)
    .join(" ");
}

export function formatDecision(decision: Schemas["Decision"]): string {
  const until = decision.deferUntil ? `, until ${formatTime(decision.deferUntil)}` : "";
  return `${DISPOSITIONS[decision.kind]} on ${formatDevice(decision.deviceId)}, ${formatTime(decision.occurredAt ?? decision.systemTime)}${until}`;
}

const CAUSE_TEXTS: Record<Schemas["Cause"], string> = {
  facts: "new or corrected facts",
  time: "the passage of time",
  rules: "a change of the rules",
  sourceRecovery: "a feed's recovery",
  suspension: "a fault that prevents checking this member",
  enrolment: "an update of the member's details",
  identity: "a merge or split",
};

export function formatCauses(causes: Schemas["Cause"][]): string {
  return causes.map((cause) => CAUSE_TEXTS[cause]).join(" and ");
}

export function formatWithdrawal(
  withdrawnAt: string,
  withdrawalCauses: Schemas["Cause"][] = [],
): string {
  const causes = formatCauses(withdrawalCauses);
  return `It ended ${formatTime(withdrawnAt)}${causes && `, caused by ${causes}`}.`;
}

/** Says why an action was not applied and what replaced the version that it cited. */
export function explainVerdict(
  { reason, replacement, detail }: Schemas["Verdict"],
  citedSummary?: string,
): string {
  switch (reason) {
    case undefined:
      return detail ?? "";
    case "identityChanged":
      return "The member was merged or split after the download, so the evidence may belong to another person.";
    case "withdrawn":
      return `The recommendation was withdrawn after the download.${replacement?.withdrawnAt ? ` ${formatWithdrawal(replacement.withdrawnAt, replacement.withdrawalCauses)}` : ""}`;
    case "superseded":
      if (!replacement) {
        return "A newer version replaced this recommendation.";
      }
      if (citedSummary && replacement?.summary === citedSummary) {
        return `Version ${replacement.version} (${replacement.severity}) has the same advice, but other evidence or rules.`;
      }
      return `Version ${replacement?.version} replaced this recommendation${
        replacement?.summary ? ` (${replacement.severity}): ${replacement.summary}` : "."
      }`;
    case "alreadyDecided":
      return `It was already ${replacement?.decision ? formatDecision(replacement.decision) : "decided on another device"}.`;
    case "conflictBeforeRestore":
      return "It was a conflict before the cluster was restored from a backup, and stays one.";
    case "memberSuspended":
      return "A software fault had suspended this member, so the finding is in review and not in the chart.";
    case "observationInDoubt":
      return "The retraction fits several findings, or one that awaits review, so a reviewer will apply it.";
    case "unknownPackage":
      return "The cluster has no record of this package for this device. If a restore from a backup lost it, the action is in review.";
    case "unknownRecommendation":
      return "The package does not contain this version of the recommendation.";
    case "unknownObservation":
      return "The chart has no such finding by this clinician.";
    case "invalid":
      return `The action is malformed: ${detail}`;
  }
}

export function explainStaleReason({ reason, sourceId, kind }: Schemas["StaleReason"]): string {
  if (reason === "pendingRecompute") {
    return "It awaits recomputation.";
  }
  return sourceId ? `The feed ${sourceId} is behind.` : `No ${kind} feed covers this member.`;
}
