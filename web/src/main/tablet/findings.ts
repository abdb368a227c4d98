import VITAL_SIGNS from "../../../../protocol/src/main/resources/vital-signs.json";
import {
  type ChartGroup,
  findSubject,
  hasDisagreement,
  hasSameSubject,
  listGroups,
} from "../shared/chart";
import { findDisplay, formatFactName } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import type { OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";
import { ERASED_SUMMARY } from "./recalls";
import type { FindingDraft } from "./state";

export { VITAL_SIGNS };

export type Observation = Schemas["VisitObservation"];

/** One of the clinician's findings that they have not retracted. */
export interface OwnFinding {
  observation: Observation;
  /** The package that a retraction must cite. */
  packageId: string;
  isUnsent: boolean;
  /** Whether a reviewer has yet to confirm that it belongs in this chart. */
  isInReview: boolean;
}

/** What the forms of one member's visit need. */
export interface Recorder {
  findings: OwnFinding[];
  draft: FindingDraft;
  /** The default of each unit's field. */
  units: Record<string, string>;
  listOutdatedNames(names: string[]): string[];
  saveDraft(values: Record<string, string>): void;
  /** Also clears `draftNames`, which are all the fields of one form, in the same write. */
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
  ["Metformin", "6809"],
  ["Morphine", "7052"],
  ["Naproxen", "7258"],
  ["Penicillin", "7980"],
  ["Sulfamethoxazole", "10180"],
]);

const SECTIONS_BY_TYPE = {
  vital: "vitals",
  allergy: "allergies",
  medicationStatement: "medications",
} as const;

/** The SNOMED CT concepts for no known allergy: any, drug, food, environmental, latex, insect, animal. */
const NO_ALLERGY_CODES = new Set([
  "716186003",
  "160244002",
  "409137002",
  "429625007",
  "428607008",
  "716184000",
  "1003774007",
  "428197003",
  "716220001",
]);
const NO_ALLERGY_TEXT = /^(NK[DF]?A|no known ([a-z]+ )?allerg(y|ies))( \(situation\))?$/i;

/** An older answer about a drug is that of an earlier visit, and is no mistake if it has changed. */
const VISIT_DURATION_MS = 4 * 3_600_000;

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
    if (/^\d+[.,]\d{3,}$/.test(text)) {
      throw new Error(`${display} can have at most two decimals.`);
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
  if ((systolic === undefined) !== (diastolic === undefined)) {
    throw new Error("Enter both the systolic and the diastolic pressure.");
  }
  if (diastolic !== undefined && !(diastolic < (systolic ?? 0))) {
    throw new Error("The systolic pressure must be above the diastolic one.");
  }
  if (vitals.length === 0) {
    throw new Error("Enter at least one value.");
  }
  return vitals;
}

/** Keeps the id by which the cluster finds a retracted finding, and what describes it. */
function toReference(item: Observation): Observation {
  const { recordId, type, system, code, display, value, unit, negated, validFrom } = item;
  const { directions, qualifiers } = item;
  const description = { display, value, unit, negated, directions, qualifiers, validFrom };
  return { recordId, type, system, code, ...description };
}

/** An action's observation has no id, because its sequence can change until it is saved. */
function isSameFinding(first: Observation, second: Observation): boolean {
  const formatKey = ({
    type,
    system,
    code,
    display,
    value,
    unit,
    negated,
    validFrom,
  }: Observation) =>
    JSON.stringify([
      type,
      system,
      code,
      display,
      value,
      unit,
      !!negated,
      Date.parse(validFrom ?? ""),
    ]);
  return first.recordId && second.recordId
    ? first.recordId === second.recordId
    : formatKey(first) === formatKey(second);
}

function parseStartMs({ validFrom = "" }: { validFrom?: string }): number {
  return Date.parse(validFrom);
}

/** A chart omits a negation unless it contradicts an earlier statement. */
function isOmittedNegation(observation: Observation, { chart }: MemberPackage): boolean {
  return (
    !!observation.negated &&
    !chart?.[SECTIONS_BY_TYPE[observation.type]].items.some(
      (item) =>
        !item.negated &&
        hasSameSubject(item, observation) &&
        parseStartMs(item) < parseStartMs(observation),
    )
  );
}

/** Whether the verdict of `entry` sent it to review, and no package has shown that review's end. */
function mayAwaitReview({ result, hasReviewEnded }: OutboxEntry): boolean {
  return (result?.outcome === "conflict" || result?.reason === "unknownPackage") && !hasReviewEnded;
}

/** A section stays flagged until its reviews are resolved, but other records can flag it again. */
function showsReviewEnd(payload: MemberPackage, { action, result }: OutboxEntry): boolean {
  return (
    !!action.observation &&
    !!result &&
    action.memberId === payload.memberId &&
    result.systemTime <= payload.systemTime &&
    !payload.chart?.[SECTIONS_BY_TYPE[action.observation.type]].incomplete
  );
}

/** Lists the entries whose `hasReviewEnded` is to be set. */
export function listEndedReviews(packages: MemberPackage[], entries: OutboxEntry[]): OutboxEntry[] {
  return entries.filter(
    (entry) => mayAwaitReview(entry) && packages.some((payload) => showsReviewEnd(payload, entry)),
  );
}

/** Joins the chart with the actions that the package does not reflect. Oldest first. */
export function listOwnFindings(
  payload: MemberPackage,
  ownEntries: OutboxEntry[],
  clinicianId: string,
): OwnFinding[] {
  const findings: OwnFinding[] = Object.values(payload.chart ?? {})
    .flatMap(({ items }) => items)
    .filter(({ author }) => author === clinicianId)
    .map((item) => ({
      observation: toReference(item as Observation),
      packageId: payload.packageId,
      isUnsent: false,
      isInReview: !!item.disputed,
    }));
  for (const entry of ownEntries) {
    const { deviceId, action, result, summary } = entry;
    const { memberId, packageId = "", kind, observation } = action;
    // What a change of identity has erased may name another person's drug or allergy.
    if (!observation || memberId !== payload.memberId || summary === ERASED_SUMMARY) {
      continue;
    }
    const isLater = !result || result.systemTime > payload.systemTime;
    const isInReview = mayAwaitReview(entry) && !showsReviewEnd(payload, entry);
    // Its author may still retract it.
    const isOmitted = result?.outcome === "applied" && isOmittedNegation(observation, payload);
    if (!isInReview && !isOmitted && !(isLater && result?.outcome !== "rejected")) {
      continue;
    }
    const recordId = result && `${deviceId}/${action.sequence}`;
    const reference = kind === "observe" ? { ...observation, recordId } : observation;
    const index = findings.findLastIndex((finding) =>
      isSameFinding(finding.observation, reference),
    );
    if (kind === "observe" && !(result && index >= 0)) {
      findings.push({ observation: reference, packageId, isUnsent: !result, isInReview });
    } else if (kind === "retract" && index >= 0) {
      findings.splice(index, 1);
    }
  }
  return findings.sort((a, b) => parseStartMs(a.observation) - parseStartMs(b.observation));
}

/** Whether a chart would show only the later of two findings. */
function isSameStatement(first: Observation, second: Observation): boolean {
  const formatKey = ({
    type,
    system,
    code,
    display,
    negated,
    directions,
    qualifiers,
  }: Observation) =>
    JSON.stringify([type, system, code, display, !!negated, directions || "", qualifiers ?? []]);
  return first.type !== "vital" && formatKey(first) === formatKey(second);
}

/**
 * Lists the saved copies that `finding` hides in the chart, and that would take its place once it is
 * retracted. An answer about a drug at an earlier visit is no copy.
 */
export function listHiddenCopies(
  finding: OwnFinding,
  shown: OwnFinding[],
  { memberId, packageId }: MemberPackage,
  ownEntries: OutboxEntry[],
): OwnFinding[] {
  const copies: OwnFinding[] = [];
  for (const { deviceId, action, result, summary } of ownEntries) {
    const { kind, observation, sequence } = action;
    if (!observation || action.memberId !== memberId || summary === ERASED_SUMMARY) {
      continue;
    }
    if (kind === "retract") {
      const index = copies.findIndex((copy) => isSameFinding(copy.observation, observation));
      copies.splice(index, index < 0 ? 0 : 1);
    } else if (result?.outcome === "applied" && isSameStatement(observation, finding.observation)) {
      const reference = toReference({ ...observation, recordId: `${deviceId}/${sequence}` });
      copies.push({ observation: reference, packageId, isUnsent: false, isInReview: false });
    }
  }
  const startMs = parseStartMs(finding.observation);
  // An unsent finding hides nothing yet, and the copy before it has its own line.
  return copies.filter(
    ({ observation }) =>
      !finding.isUnsent &&
      !shown.some((other) => other.observation.recordId === observation.recordId) &&
      parseStartMs(observation) <= startMs &&
      (observation.type === "allergy" || parseStartMs(observation) > startMs - VISIT_DURATION_MS),
  );
}

/** Whether `allergy` would only hide an equal finding of its author, which no record contradicts. */
export function isRepeatedAllergy(
  allergy: Observation,
  section: Schemas["ChartSection"],
  findings: OwnFinding[],
): boolean {
  return (
    findings.some(
      ({ observation, isInReview }) => !isInReview && isSameStatement(observation, allergy),
    ) &&
    !listGroups(section).some(
      (group) => group.some((item) => hasSameSubject(item, allergy)) && hasDisagreement(group),
    )
  );
}

/** Lists the summaries of the unsent stops and retractions that concern the cited evidence. */
export function listSupersedingFindings(
  { supporting }: Schemas["Recommendation"],
  memberId: string,
  ownEntries: OutboxEntry[],
): string[] {
  return ownEntries
    .filter(
      ({ action: { kind, observation, ...action }, result }) =>
        !result &&
        action.memberId === memberId &&
        observation &&
        (kind === "retract" || observation.negated) &&
        supporting.some(
          ({ system, code }) => system === observation.system && code === observation.code,
        ),
    )
    .map(({ action, summary }) => (action.kind === "retract" ? `Retract: ${summary}` : summary));
}

/**
 * Returns the clinician's answer about a drug that still holds at `nowMs`: the last one of this
 * visit, unless another source's or clinician's record of the drug has started since.
 */
export function findDrugAnswer(
  group: ChartGroup,
  findings: OwnFinding[],
  clinicianId: string,
  nowMs: number,
): OwnFinding | undefined {
  const earliestMs = Math.max(
    nowMs - VISIT_DURATION_MS,
    ...group
      .filter(({ author }) => author !== clinicianId)
      .map(parseStartMs)
      .filter((startMs) => startMs <= nowMs),
  );
  return findings.findLast(
    ({ observation, isInReview }) =>
      !isInReview &&
      observation.type === "medicationStatement" &&
      parseStartMs(observation) >= earliestMs &&
      group.some((item) => hasSameSubject(item, observation)),
  );
}

/**
 * Whether `answer` is about the product of `subject`. Fills without a display are one product under
 * their ingredients' name, unless their RxCUIs or routes differ.
 */
function namesProduct(answer: Schemas["ChartItem"], subject: Schemas["ChartItem"]): boolean {
  if (findDisplay(answer)?.toLowerCase() !== formatFactName(subject).toLowerCase()) {
    return false;
  }
  if (findDisplay(subject)) {
    return true;
  }
  const [answerRxcui, subjectRxcui] = [answer, subject].map(
    (item) =>
      [item, ...(item.otherCodings ?? [])].find(({ system }) => /rxnorm$/i.test(system ?? ""))
        ?.code,
  );
  const isTopical = ({ qualifiers }: Schemas["ChartItem"]) => !!qualifiers?.includes("topical");
  return (
    subject.type !== "medicationOrder" &&
    (!answerRxcui || !subjectRxcui || answerRxcui === subjectRxcui) &&
    isTopical(answer) === isTopical(subject)
  );
}

/**
 * Lists what an answer about `group` names. "Not taking" ends a "taking" only under its code, so it
 * also names the clinician's own ones of the same product, as after a refill with another package code.
 */
export function listAnswerSubjects(
  group: ChartGroup,
  clinicianId: string,
  negated: boolean,
): Schemas["ChartItem"][] {
  const subject = findSubject(group);
  const ownItems = group.filter(({ author }) => author === clinicianId);
  // A group lists its newest item first.
  const standing = ownItems.filter(
    (item) => !item.negated && item === ownItems.find((other) => hasSameSubject(item, other)),
  );
  const others = standing.filter(
    (item) => namesProduct(item, subject) && !hasSameSubject(item, subject),
  );
  return negated ? [subject, ...others] : [subject];
}

/** Lists the findings that were recorded as one answer about `group`, which are retracted together. */
export function listAnswerFindings(
  group: ChartGroup,
  findings: OwnFinding[],
  answer: OwnFinding,
): OwnFinding[] {
  return findings.filter(
    (finding) =>
      finding === answer ||
      (answer.observation.negated &&
        finding.observation.negated &&
        parseStartMs(finding.observation) === parseStartMs(answer.observation) &&
        group.some((item) => hasSameSubject(item, finding.observation))),
  );
}

/** Whether `item` is a statement of no known allergy, which sources send as an allergy. */
export function statesNoAllergy(item: Observation | Schemas["ChartItem"]): boolean {
  return (
    [item, ...(item.otherCodings ?? [])].some(
      ({ system = "", code = "" }) =>
        /snomed|^sct$|6\.96$/i.test(system) && NO_ALLERGY_CODES.has(code),
    ) || NO_ALLERGY_TEXT.test(formatFactName(item))
  );
}

/** Names the allergens, apart from those that may be another person's or mistaken. */
export function listAllergens(
  section: Schemas["ChartSection"],
  findings: OwnFinding[],
  isRetracted: (item: Schemas["ChartItem"]) => boolean = () => false,
): { certain: string[]; inReview: string[]; denials: string[] } {
  const statements = [
    ...listGroups({ ...section, items: section.items.filter((item) => !isRetracted(item)) })
      .filter((group) => group.some(({ negated }) => !negated))
      .map((group) => ({
        item: findSubject(group),
        isInReview: group.every(({ disputed, negated }) => disputed || negated),
      })),
    ...findings
      .filter(({ observation: { type, negated } }) => type === "allergy" && !negated)
      .map(({ observation, isInReview }) => ({ item: observation, isInReview })),
  ];
  const listNames = (isDenial: boolean, isInReview: boolean) => [
    ...new Set(
      statements
        .filter(
          (entry) => statesNoAllergy(entry.item) === isDenial && entry.isInReview === isInReview,
        )
        .map(({ item }) => formatFactName(item)),
    ),
  ];
  const certain = listNames(false, false);
  const inReview = listNames(false, true).filter((name) => !certain.includes(name));
  return { certain, inReview, denials: listNames(true, false) };
}
