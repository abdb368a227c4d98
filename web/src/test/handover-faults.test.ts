// Started by TabletAppSequenceTest in the cli module.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { drawNumber, launchForRestores, recordDecision, TestCluster } from "./cluster";
import {
  clearSiteData,
  clickButton,
  dumpStorage,
  signOut,
  waitForSync,
  waitForText,
  waitUntilIdle,
} from "./pages";

const SEEDS = (process.env.CIREDA_SEEDS ?? "1,2,3").split(",");
const ROUND_COUNT = 2;
const STEPS_PER_PHASE = 14;

const cluster = new TestCluster();

interface RecordedDecision {
  note: string;
  clinicianId: string;
  /** Whether the browser's storage still has it. */
  isRetained: boolean;
}

/**
 * Seeded events on one browser profile, two device ids and two clinicians. Each clinician has one
 * patient of the same id, who is at times wrongly merged into a stranger.
 */
class HandoverSequence {
  readonly #clinicianIds: [string, string];
  readonly #deviceIds: [string, string];
  readonly #stepNames: string[] = [];
  #decisions: RecordedDecision[] = [];
  #revision = 1;

  constructor(
    private readonly seed: string,
    private readonly tablet: Page,
  ) {
    this.#clinicianIds = [`ann-${seed}`, `bob-${seed}`];
    this.#deviceIds = [`first-${seed}`, `second-${seed}`];
  }

  get #clinicianId(): string {
    return this.#clinicianIds[0];
  }

  async createCaseloads(): Promise<void> {
    for (const id of this.#clinicianIds) {
      await cluster.createCaseload(id, `Patient of ${id}`);
      await cluster.createCaseload(`${id}-stranger`, `Stranger of ${id}`);
      await this.#correctResult(`${id}-stranger`);
    }
    await cluster.registerDevice(this.#deviceIds[1], this.#clinicianIds[1]);
    await this.signIn();
  }

  async runSteps(): Promise<void> {
    const decide = () => this.#recordDecision();
    const steps = Object.entries({
      decide,
      decideAndSync: () => decide().then(() => this.#syncTablet()),
      decideAndCorrect: async () => {
        await decide();
        await this.#correctResult((await this.#findSurvivorId()) ?? this.#clinicianId);
        await this.#syncTablet();
      },
      mergeOrSplit: () => this.#changeIdentity(),
      mergeOrSplitAndSync: () => this.#changeIdentity().then(() => this.#syncTablet()),
      handOver: () => this.#handOver(),
      signOut: async () => {
        await this.#syncTablet();
        await signOut(this.tablet);
        await this.#leaveTablet();
      },
      revoke: async () => {
        await cluster.callApi("/v1/credentials/revocations", {
          kind: "device",
          id: this.#deviceIds[0],
        });
        await this.#syncUntilRevoked();
      },
      reassign: async () => {
        await cluster.registerDevice(this.#deviceIds[0], this.#clinicianIds[1]);
        await this.#syncUntilRevoked();
      },
      loseStorage: () => this.#clearStorage(),
    });
    for (let index = 0; index < STEPS_PER_PHASE; index++) {
      const [name, runStep] = steps[this.#drawNumber(steps.length)] ?? assert.fail();
      this.#stepNames.push(name);
      await runStep();
      await this.#checkAbsent(`(Patient|Stranger|Note|Result) of ${this.#clinicianIds[1]}`);
    }
  }

  /** Leaves the tablet offline, so that only the steps sync. */
  async signIn(): Promise<void> {
    await cluster.signIn(this.tablet, this.#deviceIds[0], this.#clinicianId);
    await this.#finishSync();
  }

  /** Forgets the decisions that neither the browser nor the cluster has. */
  async dropLostDecisions(): Promise<void> {
    const savedNotes = (await this.#listSavedActions()).map(({ note }) => note);
    this.#decisions = this.#decisions.filter(
      ({ note, isRetained }) => isRetained || savedNotes.includes(note),
    );
  }

  countDecisions(): number {
    return this.#decisions.length;
  }

  #drawNumber(limit: number): number {
    return drawNumber(`${this.seed} ${this.#stepNames.length} ${limit}`, limit);
  }

  #describeSteps(): string {
    return `seed ${this.seed} after ${this.#stepNames.join(", ")}`;
  }

  async #checkAbsent(pattern: string): Promise<void> {
    const text = (await this.tablet.content()) + (await dumpStorage(this.tablet));
    assert(!new RegExp(pattern).test(text), `${pattern} is readable with ${this.#describeSteps()}`);
  }

  async #listSavedActions(): Promise<Schemas["DecidedAction"][]> {
    const memberIds = this.#clinicianIds.flatMap((id) => [id, `${id}-stranger`]);
    const actions = (await Promise.all(memberIds.map((id) => cluster.listActions(id)))).flat();
    return [
      ...new Map(
        actions.map((action) => [`${action.deviceId} ${action.sequence}`, action]),
      ).values(),
    ];
  }

  /** Checks what must hold after every complete sync. */
  async #finishSync(): Promise<void> {
    await clickButton(this.tablet, "Work offline");
    await waitForText(this.tablet, "Go online");
    await waitUntilIdle(this.tablet);
    await clickButton(this.tablet, "Recent decisions");
    if (!(await this.#findSurvivorId())) {
      await this.#checkAbsent(`Result of ${this.#clinicianId}-stranger`);
    }
    const saved = await this.#listSavedActions();
    const listNotes = (items: { note?: string }[]) => items.map(({ note }) => note).sort();
    assert.deepEqual(listNotes(saved), listNotes(this.#decisions), this.#describeSteps());
    for (const { note, clinicianId, reason } of saved) {
      // The cluster does not know who received a package that a restore lost.
      if (clinicianId || reason !== "unknownPackage") {
        const expected = this.#decisions.find((decision) => decision.note === note)?.clinicianId;
        assert.equal(clinicianId, expected, this.#describeSteps());
      }
    }
  }

  async #syncTablet(): Promise<void> {
    await waitForSync(this.tablet, () => clickButton(this.tablet, "Go online"));
    await this.#finishSync();
  }

  async #syncUntilRevoked(): Promise<void> {
    await clickButton(this.tablet, "Go online");
    await this.#leaveTablet();
  }

  async #leaveTablet(): Promise<void> {
    await this.tablet.getByLabel("Device token").waitFor();
    await this.#checkAbsent("(Patient|Stranger|Note|Result) of");
    await this.#handOver();
  }

  /** Signs in the same or the other clinician, on the same or the other device id. */
  async #handOver(): Promise<void> {
    const choice = this.#drawNumber(4);
    for (const ids of [choice % 2 === 1 && this.#clinicianIds, choice >= 2 && this.#deviceIds]) {
      if (ids) {
        ids.reverse();
      }
    }
    await this.signIn();
  }

  async #recordDecision(): Promise<void> {
    const clinicianId = this.#clinicianId;
    const note = `Note of ${clinicianId} in step ${this.#stepNames.length}`;
    await clickButton(this.tablet.getByRole("navigation"), `of ${clinicianId}`);
    await recordDecision(this.tablet, note);
    this.#decisions.push({ note, clinicianId, isRetained: true });
  }

  #correctResult(patientId: string): Promise<void> {
    return cluster.sendPotassium(patientId, ++this.#revision, `Result of ${patientId}`);
  }

  async #findSurvivorId(): Promise<string | undefined> {
    return (
      (await cluster.callApi<Schemas["Member"]>(`/v1/members/${this.#clinicianId}`)).mergedInto ??
      undefined
    );
  }

  async #changeIdentity(): Promise<void> {
    const id = this.#clinicianId;
    const change = { changeId: `${this.seed}-${this.#stepNames.length}`, reason: "Test" };
    await ((await this.#findSurvivorId())
      ? cluster.callApi("/v1/identity/splits", {
          ...change,
          memberId: `${id}-stranger`,
          identifiers: [{ sourceId: "lab", patientId: id }],
          intoMemberId: id,
        })
      : cluster.callApi("/v1/identity/merges", {
          ...change,
          fromMemberId: id,
          intoMemberId: `${id}-stranger`,
        }));
  }

  async #clearStorage(): Promise<void> {
    await clearSiteData(this.tablet);
    await waitForText(this.tablet, "The browser's data was cleared");
    for (const decision of this.#decisions) {
      decision.isRetained = false;
    }
    await this.dropLostDecisions();
    await this.#leaveTablet();
  }
}

test("handovers show each clinician only their own data, and lose no decision", async (context) => {
  const openProfile = await launchForRestores(context, cluster);
  const sequences: HandoverSequence[] = [];
  for (const seed of SEEDS) {
    sequences.push(new HandoverSequence(seed, await openProfile()));
    await sequences.at(-1)?.createCaseloads();
  }
  for (let round = 0; round < ROUND_COUNT; round++) {
    await Promise.all(sequences.map((sequence) => sequence.runSteps()));
    await cluster.createBackup();
    await Promise.all(sequences.map((sequence) => sequence.runSteps()));
    await cluster.restoreBackup();
    for (const sequence of sequences) {
      await sequence.dropLostDecisions();
      await sequence.signIn();
    }
  }
  const decisionCounts = sequences.map((sequence) => sequence.countDecisions());
  context.diagnostic(`surviving decisions by seed: ${decisionCounts}`);
  assert(decisionCounts.every((count) => count > 0));
});
