import VITAL_SIGNS from "../../../../protocol/src/main/resources/vital-signs.json";
import type { Schemas } from "../shared/schemas";
import type { OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";

export { VITAL_SIGNS };

export type Observation = Schemas["VisitObservation"];

/** One of the clinician's findings that they have not retracted. */
export interface OwnFinding {
  observation: Observation;
  /** The package that a retraction must cite. */
  packageId: string;
  isUnsent: boolean;
}

/** What the forms of one member's visit need. */
export interface Recorder {
  findings: OwnFinding[];
  draft: Record<string, string>;
  saveDraft(values: Record<string, string>): void;
  /** Also clears `draftNames`, in the same write. */
  recordFindings(observations: Observation[], draftNames?: string[]): Promise<void>;
  retractFinding(finding: OwnFinding): Promise<void>;
}

/** The RxCUIs of common allergens and over-the-counter drugs, which the rules understand. */
export const INGREDIENTS = new Map([
  ["Acetaminophen", "161"],
  ["Amoxicillin", "723"],
  ["Aspirin", "1191"],
  ["Atorvastatin", "83367"],
  ["Cephalexin", "2231"],
  ["Codeine", "2670"],
  ["Diphenhydramine", "3498"],
  ["Ibuprofen", "5640"],
  ["Lisinopril", "29046"],
  ["Morphine", "7052"],
  ["Naproxen", "7258"],
  ["Penicillin", "7980"],
  ["Sulfamethoxazole", "10180"],
]);

const SYSTOLIC_CODE = "8480-6";
const DIASTOLIC_CODE = "8462-4";

/** Any other name gets a code that no rule understands, so those that depend on it cannot be assessed. */
export function encodeSubstance(text: string): Pick<Observation, "system" | "code" | "display"> {
  const display = text.replace(/[\s\p{Cc}]+/gu, " ").trim();
  if (!display) {
    throw new Error("Enter a name.");
  }
  const known = [...INGREDIENTS].find(([name]) => name.toLowerCase() === display.toLowerCase());
  return known
    ? { system: "http://www.nlm.nih.gov/research/umls/rxnorm", code: known[1], display: known[0] }
    : { system: "urn:cireda:text", code: display.toLowerCase(), display };
}

/** Reads the form's fields, which are named by LOINC code. Throws if a value is impossible. */
export function parseVitals(getText: (name: string) => string): Observation[] {
  const vitals = VITAL_SIGNS.flatMap(({ display, codes: [code = ""], units }) => {
    const text = getText(code);
    const unit = units.find(({ names }) => names[0] === getText(`${code} unit`)) ?? units[0];
    if (!text || !unit) {
      return [];
    }
    const value = /^\d+([.,]\d{1,2})?$/.test(text) ? Number(text.replace(",", ".")) : Number.NaN;
    if (!(value >= unit.min && value <= unit.max)) {
      throw new Error(
        `${display} must be a number from ${unit.min} to ${unit.max} (${unit.names.at(-1)}).`,
      );
    }
    return {
      type: "vital" as const,
      system: "http://loinc.org",
      code,
      display,
      value,
      unit: unit.names[0],
    };
  });
  const [systolic, diastolic] = [SYSTOLIC_CODE, DIASTOLIC_CODE].map(
    (code) => vitals.find((vital) => vital.code === code)?.value,
  );
  if (diastolic !== undefined && !(diastolic < (systolic ?? 0))) {
    throw new Error("The systolic pressure must be above the diastolic one.");
  }
  if (vitals.length === 0) {
    throw new Error("Enter at least one value.");
  }
  return vitals;
}

/** Keeps the fields by which the cluster finds a retracted finding, and its name. */
function toReference({
  type,
  system,
  code,
  display,
  value,
  unit,
  negated,
  validFrom,
}: Observation): Observation {
  return { type, system, code, display, value, unit, negated, validFrom };
}

function isSameFinding(first: Observation, second: Observation): boolean {
  const formatKey = ({ type, code, value, negated, validFrom }: Observation) =>
    JSON.stringify([type, code, value, !!negated, Date.parse(validFrom ?? "")]);
  return formatKey(first) === formatKey(second);
}

/** Joins the chart with the actions that the package does not reflect. Oldest first. */
export function listOwnFindings(
  payload: MemberPackage,
  ownEntries: OutboxEntry[],
  clinicianId: string,
): OwnFinding[] {
  const findings = Object.values(payload.chart ?? {})
    .flatMap(({ items }) => items)
    .filter(({ author }) => author === clinicianId)
    .sort((a, b) => Date.parse(a.validFrom ?? "") - Date.parse(b.validFrom ?? ""))
    .map((item) => ({
      observation: toReference(item as Observation),
      packageId: payload.packageId,
      isUnsent: false,
    }));
  for (const {
    action: { memberId, packageId = "", kind, observation },
    result,
  } of ownEntries) {
    const isLater =
      !result || (result.outcome === "applied" && result.systemTime > payload.systemTime);
    if (!observation || memberId !== payload.memberId || !isLater) {
      continue;
    }
    const index = findings.findLastIndex((finding) =>
      isSameFinding(finding.observation, observation),
    );
    if (kind === "observe") {
      findings.push({ observation, packageId, isUnsent: !result });
    } else if (index >= 0) {
      findings.splice(index, 1);
    }
  }
  return findings;
}
