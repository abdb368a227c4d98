import assert from "node:assert/strict";
import { test } from "node:test";
import { type ChartGroup, hasDisagreement, listProducts } from "../main/shared/chart";
import { createDisputeTest } from "../main/shared/recommendations";
import type { Schemas } from "../main/shared/schemas";
import {
  findDrugAnswer,
  listAllergens,
  listAnswerFindings,
  listAnswerSubjects,
  listEndedReviews,
  listOwnFindings,
  type Observation,
} from "../main/tablet/findings";
import type { OutboxEntry } from "../main/tablet/outbox";
import type { MemberPackage } from "../main/tablet/packages";

const EARLIER_TIME = "2027-01-06T10:00:00.000000Z";

function createAllergy(display: string): Observation {
  return { type: "allergy", system: "sct", code: "419199007", display, validFrom: EARLIER_TIME };
}

function createItem(display: string, sequence: number, disputed = false) {
  return {
    ...createAllergy(display),
    recordId: `d/${sequence}`,
    author: "nurse",
    group: sequence,
    disputed,
  } as Schemas["ChartItem"];
}

function createPackage(items: Schemas["ChartItem"][], incomplete = false) {
  const allergies = { items, incomplete } as Schemas["ChartSection"];
  const payload = { memberId: "m", systemTime: "2027-01-06T12:00:00.000000Z", cannotAssess: [] };
  return { allergies, payload: { ...payload, chart: { allergies } } as unknown as MemberPackage };
}

function createEntry(
  kind: "observe" | "retract",
  observation: Observation,
  verdict?: Pick<Schemas["Result"], "outcome" | "reason">,
): OutboxEntry {
  return {
    deviceId: "d",
    clinicianId: "nurse",
    memberName: "",
    summary: "",
    action: { sequence: 9, memberId: "m", kind, observation },
    result: verdict && { ...verdict, sequence: 9, systemTime: EARLIER_TIME },
  };
}

test("a retraction hides only its own finding, which a charted one names by id", () => {
  const { payload } = createPackage([createItem("Latex", 1), createItem("Penicillin", 2)]);
  const findings = listOwnFindings(
    payload,
    [createEntry("retract", createAllergy("Latex"))],
    "nurse",
  );
  assert.deepEqual(
    findings.map(({ observation }) => [observation.display, observation.recordId]),
    [["Penicillin", "d/2"]],
  );
});

for (const verdict of [
  { outcome: "conflict", reason: "identityChanged" },
  { outcome: "rejected", reason: "unknownPackage" },
] as const) {
  test(`an allergy with the verdict ${verdict.reason} shows while its section is flagged`, () => {
    const entries = [createEntry("observe", createAllergy("Penicillin"), verdict)];
    const listNames = (items: Schemas["ChartItem"][], incomplete: boolean) => {
      const { allergies, payload } = createPackage(items, incomplete);
      return listAllergens(allergies, listOwnFindings(payload, entries, "nurse"));
    };
    assert.deepEqual(listNames([], true), { certain: [], inReview: ["Penicillin"], denials: [] });
    assert.deepEqual(listNames([], false), { certain: [], inReview: [], denials: [] });
    assert.deepEqual(listNames([createItem("Penicillin", 9)], true), {
      certain: ["Penicillin"],
      inReview: [],
      denials: [],
    });
  });
}

test("another flag on its section does not return a finding to review", () => {
  const verdict = { outcome: "rejected", reason: "unknownPackage" } as const;
  const entries = [createEntry("observe", createAllergy("Penicillin"), verdict)];
  const flagged = createPackage([], true).payload;
  assert.deepEqual(listEndedReviews([flagged], entries), []);

  const ended = listEndedReviews([createPackage([]).payload], entries);

  assert.deepEqual(ended, entries);
  const marked = ended.map((entry) => ({ ...entry, hasReviewEnded: true }));
  assert.deepEqual(listOwnFindings(flagged, marked, "nurse"), []);
});

test("the banner omits an allergen that is only ruled out", () => {
  const items = [createItem("Latex", 1), { ...createItem("Peanut", 2), negated: true }];
  assert.deepEqual(listAllergens(createPackage(items).allergies, []), {
    certain: ["Latex"],
    inReview: [],
    denials: [],
  });
});

test("a disputed finding is marked in the banner, the own findings and the evidence", () => {
  const items = [createItem("Latex", 1), createItem("Penicillin", 2, true)];
  const { allergies, payload } = createPackage(items, true);
  const findings = listOwnFindings(payload, [], "nurse");
  assert.deepEqual(listAllergens(allergies, findings), {
    certain: ["Latex"],
    inReview: ["Penicillin"],
    denials: [],
  });
  assert.deepEqual(items.map(createDisputeTest(payload)), [false, true]);
});

for (const [orderStart, isCharted, isExpected] of [
  ["09:00", true, true],
  // The chart would show the stop, so another tablet has retracted it.
  ["09:00", false, false],
  ["11:00", true, false],
  ["11:00", false, false],
  ["13:00", false, true],
] as const) {
  test(`a stop at 10:00 beside an order from ${orderStart}, charted: ${isCharted}`, () => {
    const drug = { system: "rxnorm", code: "855332" };
    const stop: Observation = {
      ...drug,
      type: "medicationStatement",
      negated: true,
      validFrom: EARLIER_TIME,
    };
    const items = [
      { ...drug, type: "medicationOrder", validFrom: `2027-01-06T${orderStart}:00Z` },
      ...(isCharted ? [{ ...stop, recordId: "d/9", author: "nurse" }] : []),
    ] as ChartGroup;
    const payload = { ...createPackage([]).payload, chart: { medications: { items } } };
    const entries = [createEntry("observe", stop, { outcome: "applied" })];
    const findings = listOwnFindings(payload as unknown as MemberPackage, entries, "nurse");

    const answer = findDrugAnswer(items, findings, "nurse", Date.parse(payload.systemTime));

    assert.equal(!!answer, isExpected);
  });
}

test("a clinician's later answer disagrees only with other sources", () => {
  const taking = createItem("Ibuprofen", 1);
  const group: ChartGroup = [{ ...taking, negated: true }, taking];
  assert.equal(hasDisagreement(group), false);
  assert.equal(hasDisagreement([...group, { ...taking, author: undefined }]), true);
});

for (const [system, code, isShared] of [
  ["urn:cireda:local:", "uncoded", false],
  ["http://terminology.hl7.org/CodeSystem/v3-NullFlavor", "UNK", false],
  ["http://www.nlm.nih.gov/research/umls/rxnorm", "OTH", false],
  ["http://www.nlm.nih.gov/research/umls/rxnorm", "0", false],
  ["http://hl7.org/fhir/sid/ndc", "00000000000", false],
  ["http://www.nlm.nih.gov/research/umls/rxnorm", "5640", true],
] as const) {
  test(`an answer under the code ${code} applies to another text: ${isShared}`, () => {
    const createGroup = (display: string) =>
      [
        { type: "medicationOrder", system, code, display, validFrom: "2027-01-05T00:00:00Z" },
      ] as unknown as ChartGroup;
    const observation: Observation = {
      type: "medicationStatement",
      system,
      code,
      display: "Advil",
      validFrom: EARLIER_TIME,
    };
    const findings = [{ observation, packageId: "p", isUnsent: true, isInReview: false }];
    const isAnswered = (display: string) =>
      !!findDrugAnswer(createGroup(display), findings, "nurse", Date.parse(EARLIER_TIME));

    assert.deepEqual([isAnswered("Advil"), isAnswered("Motrin")], [true, isShared]);
  });
}

test("a stop also names the clinician's own earlier code of the product, and is retracted as one", () => {
  const createItem = (code: string, fields: Partial<Schemas["ChartItem"]> = {}) =>
    ({
      type: "medicationStatement",
      system: "ndc",
      code,
      display: "Warfarin 5 mg",
      author: "ann",
      ...fields,
    }) as Schemas["ChartItem"];
  const group: ChartGroup = [
    createItem("refill", { type: "medicationDispense", author: undefined }),
    createItem("ended", { negated: true }),
    createItem("ended"),
    createItem("refill"),
    createItem("first-fill"),
    createItem("other-author", { author: "bob" }),
    createItem("other-strength", { display: "Warfarin 1 mg" }),
  ];
  const listCodes = (negated: boolean) =>
    listAnswerSubjects(group, "ann", negated).map(({ code }) => code);
  assert.deepEqual(listCodes(true), ["refill", "first-fill"]);
  assert.deepEqual(listCodes(false), ["refill"]);

  const createStop = (code: string, validFrom = "2027-01-02T00:00:00Z") => ({
    observation: createItem(code, { negated: true, validFrom }) as Observation,
    packageId: "",
    isUnsent: true,
    isInReview: false,
  });
  const answer = createStop("first-fill");
  const findings = [
    createStop("ended", "2027-01-01T00:00:00Z"),
    createStop("other-drug"),
    createStop("refill"),
    answer,
  ];
  assert.deepEqual(listAnswerFindings(group, findings, answer), findings.slice(2));
});

const RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";

for (const [description, refill, earlier, expectedCodes] of [
  ["nothing else", {}, {}, ["2", "1"]],
  [
    "one RxCUI",
    { otherCodings: [{ system: RXNORM, code: "5" }] },
    { otherCodings: [{ system: RXNORM, code: "5" }] },
    ["2", "1"],
  ],
  ["an RxCUI on one side", { otherCodings: [{ system: RXNORM, code: "5" }] }, {}, ["2", "1"]],
  ["two RxCUIs", { otherCodings: [{ system: RXNORM, code: "5" }] }, { system: RXNORM }, ["2"]],
  ["two routes", { qualifiers: ["topical"] }, {}, ["2"]],
  ["an earlier display", {}, { display: "Warfarin 1 mg" }, ["2"]],
  ["an order", { type: "medicationOrder" }, {}, ["2"]],
] as const) {
  test(`a stop without a display, with ${description}, names the codes ${expectedCodes}`, () => {
    const group = [
      { type: "medicationDispense", system: "ndc", code: "2", codeName: "Warfarin", ...refill },
      {
        type: "medicationStatement",
        system: "ndc",
        code: "1",
        display: "Warfarin",
        author: "ann",
        ...earlier,
      },
    ] as unknown as ChartGroup;
    const codes = listAnswerSubjects(group, "ann", true).map(({ code }) => code);
    assert.deepEqual(codes, expectedCodes);
  });
}

for (const [system, code, productCount] of [
  ["ndc", "00000000000", 2],
  ["ndc", "99999-9999-99", 2],
  [RXNORM, "0", 2],
  [RXNORM, "UNK", 2],
  [RXNORM, "999", 1],
  ["ndc", "00003089421", 1],
] as const) {
  test(`two displays under the code ${code} are ${productCount} products`, () => {
    const fill = { type: "medicationDispense", system, code };
    const group = ["Advil", "Eliquis"].map((display) => ({ ...fill, display })) as ChartGroup;
    assert.equal(listProducts(group).length, productCount);
  });
}
