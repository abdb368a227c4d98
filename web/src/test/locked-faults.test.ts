// Started by TabletAppLockSequenceTest in the cli module.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import {
  drawNumber,
  expireDevice,
  launchForRestores,
  recordDecision,
  TestCluster,
} from "./cluster";
import {
  clickButton,
  dumpStorage,
  lockTablet,
  syncUntilVisible,
  TIMEOUT_MS,
  unlockTablet,
  waitForAssertion,
  waitForSync,
  waitForText,
  waitUntilIdle,
} from "./pages";

const SEEDS = (process.env.CIREDA_SEEDS ?? "1,2,3").split(",");
const ROUND_COUNT = 2;
const STEPS_PER_PHASE = 12;
const UNSENT_COUNT_PATTERN = /(\d+) (?:unsent decision|(?:decision|finding)s? (?:and|to send))/g;

const cluster = new TestCluster();

/** An action's label is its note or its value, which no other action of the sequence has. */
interface LabelledAction {
  label: string;
  clinicianId: string;
}

/**
 * Seeded events on one browser profile, two device ids and two clinicians, with a patient each.
 * Between steps, the tablet has no connection.
 */
class LockSequence {
  readonly #clinicianIds: [string, string];
  readonly #deviceIds: [string, string];
  readonly #stepNames: string[] = [];
  readonly #recorded: LabelledAction[] = [];
  #isConnected = true;
  #isLocked = false;

  constructor(
    private readonly seed: string,
    private readonly tablet: Page,
  ) {
    this.#clinicianIds = [`ann-${seed}`, `bob-${seed}`];
    this.#deviceIds = [`first-${seed}`, `second-${seed}`];
  }

  async createCaseloads(): Promise<void> {
    for (const id of this.#clinicianIds) {
      await cluster.createCaseload(id, `Patient of ${id}`);
    }
    await cluster.registerDevice(this.#deviceIds[1], this.#clinicianIds[1]);
    await this.tablet
      .context()
      .route("**/v1/**", (route) => (this.#isConnected ? route.continue() : route.abort()));
    await this.tablet.context().route("**/news", (route) => route.abort());
    await this.#signIn();
  }

  /** A restore does not have the credentials of its lost interval, so `changesAccess` must be false there. */
  async runSteps(changesAccess: boolean): Promise<void> {
    const steps = Object.entries({
      decide: () => this.#recordAction("decision"),
      recordFinding: () => this.#recordAction("finding"),
      decideAndUploadLocked: () => this.#recordAction("decision").then(() => this.uploadLocked()),
      recordAndSync: () => this.#recordAction("finding").then(() => this.#syncUnlocked()),
      lock: () => this.#setLocked(true),
      workOffline: () => this.#workOffline(),
      ...(changesAccess && {
        expire: () => this.#endAccess(() => this.#expireToken()),
        reassign: () =>
          this.#endAccess(() => cluster.registerDevice(this.#deviceIds[0], this.#clinicianIds[1])),
        revokeAndHandOver: async () => {
          await cluster.callApi("/v1/credentials/revocations", {
            kind: "device",
            id: this.#deviceIds[0],
          });
          await this.#handOver();
        },
      }),
    });
    for (let index = 0; index < STEPS_PER_PHASE; index++) {
      const draw = drawNumber(`${this.seed} ${this.#stepNames.length}`, steps.length);
      const [name, runStep] = steps[draw] ?? assert.fail();
      this.#stepNames.push(name);
      await runStep();
      await this.#checkCounts();
    }
  }

  /** Waits until the locked tablet has uploaded every action that the cluster lacks. */
  async uploadLocked(): Promise<void> {
    await this.#setLocked(true);
    await this.#runConnected(() => this.#checkCounts(0));
  }

  async recordAndUploadLocked(): Promise<void> {
    await this.#recordAction("finding");
    await this.uploadLocked();
  }

  /** Signs in the other clinician under the other device id. */
  async #handOver(): Promise<void> {
    this.#clinicianIds.reverse();
    this.#deviceIds.reverse();
    await this.#signIn();
  }

  /** Leaves an action of each clinician that a restore then loses, the earlier one's under a revoked id. */
  async leaveEarlierOutbox(): Promise<void> {
    await this.#recordAction("decision");
    await this.#syncUnlocked();
    const [deviceId] = this.#deviceIds;
    await this.#handOver();
    await cluster.callApi("/v1/credentials/revocations", { kind: "device", id: deviceId });
  }

  /** Registers the other device id, so that the handover after the backup changes no credential. */
  async prepareBackup(): Promise<void> {
    await cluster.registerDevice(this.#deviceIds[1], this.#clinicianIds[1]);
  }

  lockOffline(): Promise<void> {
    return this.#setLocked(true);
  }

  /** Waits until a tablet whose grants have ended counts the actions that the cluster lacks. */
  async signInAfterCounting(): Promise<void> {
    await this.#runConnected(async () => {
      await waitForText(this.tablet, "This tablet needs a new token");
      await this.#checkCounts();
    });
    await cluster.registerDevice(this.#deviceIds[1], this.#clinicianIds[1]);
    await this.#signIn();
  }

  countActions(): number {
    return this.#recorded.length;
  }

  async finishSequence(): Promise<void> {
    await this.#syncUnlocked();
    await this.#checkCounts(0);
  }

  async #runConnected(task: () => Promise<unknown>): Promise<void> {
    this.#isConnected = true;
    await this.tablet.reload();
    await task();
    this.#isConnected = false;
    // A request that is still running would change the counts during their check.
    await waitUntilIdle(this.tablet);
  }

  async #signIn(): Promise<void> {
    await this.#runConnected(async () => {
      await this.tablet.evaluate(
        () => location.href !== "about:blank" && localStorage.removeItem("test-unlocks-manually"),
      );
      await cluster.signIn(this.tablet, this.#deviceIds[0], this.#clinicianIds[0]);
    });
    this.#isLocked = false;
  }

  async #setLocked(isLocked: boolean): Promise<void> {
    if (isLocked !== this.#isLocked) {
      await (isLocked ? lockTablet(this.tablet) : unlockTablet(this.tablet));
      await waitForText(this.tablet, isLocked ? "This tablet is locked" : "Signed in as");
      this.#isLocked = isLocked;
    }
  }

  async #syncUnlocked(): Promise<void> {
    await this.#setLocked(true);
    await this.#runConnected(() => waitForSync(this.tablet, () => this.#setLocked(false)));
  }

  async #workOffline(): Promise<void> {
    await this.#setLocked(false);
    await clickButton(this.tablet, "Work offline");
    await this.#recordAction("decision");
    await this.#setLocked(true);
    const expectedCount = this.#recorded.length - (await this.#listSaved()).length;
    await this.#runConnected(() => this.#setLocked(false));
    await this.#checkCounts(expectedCount);
    await clickButton(this.tablet, "Go online");
    await waitForText(this.tablet, "Work offline");
  }

  async #expireToken(): Promise<void> {
    const device = { deviceId: this.#deviceIds[0], clinicianId: this.#clinicianIds[0] };
    await expireDevice((path, body) => cluster.callApi(path, body), device);
  }

  async #endAccess(changeCredential: () => Promise<unknown>): Promise<void> {
    await this.#setLocked(true);
    await changeCredential();
    await this.#runConnected(async () => {
      await waitForText(this.tablet, "This tablet needs a new token");
      await this.#checkCounts(0);
    });
    assert.doesNotMatch(await dumpStorage(this.tablet), /Patient of/);
    await this.#handOver();
  }

  async #recordAction(kind: "decision" | "finding"): Promise<void> {
    const [clinicianId] = this.#clinicianIds;
    const label = String(100 + this.#recorded.length);
    await this.#setLocked(false);
    await clickButton(this.tablet.getByRole("navigation"), `of ${clinicianId}`);
    await this.tablet.getByRole("tab", { name: kind === "decision" ? "Advice" : "Vitals" }).click();
    if (kind === "decision") {
      await recordDecision(this.tablet, label);
    } else {
      await this.tablet.getByRole("textbox", { name: "Weight" }).fill(label);
      await clickButton(this.tablet, "Save vitals");
      await waitForText(this.tablet, `Weight ${label} lb`);
    }
    this.#recorded.push({ label, clinicianId });
  }

  async #listSaved(): Promise<LabelledAction[]> {
    const actions: Schemas["DecidedAction"][] = (
      await Promise.all(this.#clinicianIds.map((id) => cluster.listActions(id)))
    ).flat();
    return actions
      .map(({ note, observation, clinicianId = "" }) => ({
        label: note ?? String(observation?.value),
        clinicianId,
      }))
      .sort((a, b) => a.label.localeCompare(b.label));
  }

  /** Waits until the screen counts exactly the actions that the cluster lacks, `expectedCount` if given. */
  async #checkCounts(expectedCount?: number): Promise<void> {
    const steps = `seed ${this.seed} after ${this.#stepNames.join(", ")}`;
    for (const deadlineMs = Date.now() + TIMEOUT_MS; ; await setTimeout(200)) {
      const saved = await this.#listSaved();
      const savedLabels = saved.map(({ label }) => label);
      assert.deepEqual(
        saved,
        this.#recorded.filter(({ label }) => savedLabels.includes(label)),
        steps,
      );
      const missingCount = this.#recorded.length - saved.length;
      const text = await this.tablet.locator("body").innerText();
      const shownCount = [...text.matchAll(UNSENT_COUNT_PATTERN)].reduce(
        (sum, [, count]) => sum + Number(count),
        0,
      );
      if (shownCount === missingCount && missingCount === (expectedCount ?? missingCount)) {
        return;
      }
      assert(
        Date.now() < deadlineMs,
        `${shownCount} shown and ${missingCount} unsent with ${steps}`,
      );
    }
  }
}

test("a locked tablet counts its unsent actions, and sends each once after a restore", async (context) => {
  const openProfile = await launchForRestores(context, cluster);
  const sequences: LockSequence[] = [];
  for (const seed of SEEDS) {
    sequences.push(new LockSequence(seed, await openProfile()));
    await sequences.at(-1)?.createCaseloads();
  }
  const runAll = (task: (sequence: LockSequence) => Promise<void>) =>
    Promise.all(sequences.map(task));
  for (let round = 0; round < ROUND_COUNT; round++) {
    await runAll((sequence) => sequence.runSteps(true));
    await runAll((sequence) => sequence.prepareBackup());
    await cluster.createBackup();
    await runAll((sequence) => sequence.leaveEarlierOutbox());
    await runAll((sequence) => sequence.runSteps(false));
    await runAll((sequence) => sequence.lockOffline());
    await cluster.restoreBackup("--keep-tokens");
    await runAll((sequence) => sequence.uploadLocked());
    await runAll((sequence) => sequence.finishSequence());
  }
  await runAll((sequence) => sequence.prepareBackup());
  await cluster.createBackup();
  await runAll((sequence) => sequence.leaveEarlierOutbox());
  await runAll((sequence) => sequence.recordAndUploadLocked());
  await cluster.restoreBackup();
  await runAll((sequence) => sequence.signInAfterCounting());
  await runAll((sequence) => sequence.finishSequence());
  context.diagnostic(`actions by seed: ${sequences.map((sequence) => sequence.countActions())}`);
});

test("a locked tablet sends its lost action behind one that no tablet retains", async (context) => {
  const ownCluster = new TestCluster();
  const openProfile = await launchForRestores(context, ownCluster);
  await ownCluster.createCaseload("ann");
  await ownCluster.registerDevice("ann", "ann");
  await ownCluster.createBackup();
  async function decideInNewProfile(note: string): Promise<Page> {
    const page = await openProfile();
    await ownCluster.signIn(page, "ann", "ann");
    await waitForSync(page, () => recordDecision(page, note));
    return page;
  }
  await (await decideInNewProfile("replaced")).close();
  const tablet = await decideInNewProfile("retained");
  await lockTablet(tablet);
  await ownCluster.restoreBackup("--keep-tokens");

  await tablet.reload();

  const deadlineMs = Date.now() + TIMEOUT_MS;
  while (!(await ownCluster.listNotes("ann")).includes("retained")) {
    assert(Date.now() < deadlineMs, "the locked tablet did not send its action");
    await setTimeout(200);
  }
  await waitForSync(tablet, () => unlockTablet(tablet));
  await waitForText(tablet, "2 notices to read");
  assert.deepEqual(await ownCluster.listNotes("ann"), ["retained"]);
});

test("a lost handover's actions keep their author, who resends them", async (context) => {
  const ownCluster = new TestCluster();
  const openProfile = await launchForRestores(context, ownCluster);
  const tablet = await openProfile();
  await ownCluster.createCaseload("bob");
  await ownCluster.registerDevice("shared", "ann");
  await ownCluster.createBackup();
  await ownCluster.signIn(tablet, "shared", "bob");
  await waitForSync(tablet, () => recordDecision(tablet, "lost"));
  await tablet.goto("about:blank");
  await ownCluster.restoreBackup();

  await ownCluster.signIn(tablet, "shared", "bob");

  await waitForAssertion(async () => {
    const actions = await ownCluster.listActions("bob");
    assert.deepEqual(
      actions.map(({ note, clinicianId }) => [note, clinicianId]),
      [["lost", "bob"]],
    );
  });
  const second = await openProfile();
  await ownCluster.signIn(second, "second", "bob");
  await syncUntilVisible(second.getByText("Rejected: your decision for bob was not applied"));
  await waitForText(second, /You chose to accept “Advice of the rule [a-z-]+”/);
});
