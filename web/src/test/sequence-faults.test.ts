// Started by TabletAppFaultTest in the cli module.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { drawNumber, launchForRestores, recordDecision, TestCluster } from "./cluster";
import { clickButton, dumpStorage, signOut, waitForText } from "./pages";

const SEEDS = [1, 2, 3];
const ROUND_COUNT = 2;
const STEPS_PER_PHASE = 10;

const cluster = new TestCluster();
const appUrl = new URL(`https://127.0.0.1:${cluster.basePort}/tablet/`);

/** Seeded events on browser profiles that share a device id. A clinician has one patient. */
class DeviceSequence {
  readonly #deviceId: string;
  readonly #notes: { tablet: Page; memberId: string; note: string }[] = [];
  readonly #holders = new Map<Page, string>();
  #assignedId: string;
  #otherId: string;
  #drawCount = 0;

  constructor(
    seed: number,
    private readonly tablets: [Page, Page],
  ) {
    this.#deviceId = `device-${seed}`;
    this.#assignedId = `first-${seed}`;
    this.#otherId = `second-${seed}`;
  }

  async createCaseloads(): Promise<void> {
    await cluster.createCaseload(this.#assignedId);
    await cluster.createCaseload(this.#otherId);
    await this.signInAll();
  }

  async signInAll(): Promise<void> {
    for (const tablet of this.tablets) {
      await this.#signIn(tablet);
    }
  }

  async runSteps(): Promise<void> {
    for (let index = 0; index < STEPS_PER_PHASE; index++) {
      const tablet = this.tablets[this.#drawNumber(2) === 0 ? 0 : 1];
      await this.#runStep(tablet);
      const strangerId =
        this.#holders.get(tablet) === this.#assignedId ? this.#otherId : this.#assignedId;
      await clickButton(tablet, "Recent decisions");
      assert(
        !(await tablet.content()).includes(strangerId),
        `${strangerId} is shown after ${this.#drawCount} draws`,
      );
    }
  }

  async checkSavedNotes(): Promise<void> {
    assert(this.#notes.length > 0);
    for (const memberId of [this.#assignedId, this.#otherId]) {
      const saved = await cluster.listNotes(memberId);
      for (const tablet of this.tablets) {
        const expected = this.#notes
          .filter((entry) => entry.tablet === tablet && entry.memberId === memberId)
          .map(({ note }) => note);
        assert.deepEqual(
          saved.filter((note) => note && expected.includes(note)),
          expected,
        );
      }
    }
  }

  #drawNumber(limit: number): number {
    return drawNumber(`${this.#deviceId} ${++this.#drawCount}`, limit);
  }

  async #runStep(tablet: Page): Promise<unknown> {
    switch (this.#drawNumber(10)) {
      case 0:
        return cluster.callApi("/v1/credentials/revocations", {
          kind: "device",
          id: this.#deviceId,
        });
      case 1:
        [this.#assignedId, this.#otherId] = [this.#otherId, this.#assignedId];
        return this.#signIn(tablet);
      case 2:
        return cluster.sendPotassium(this.#assignedId, this.#drawCount);
      case 3:
        await this.#signIn(tablet);
        await signOut(tablet);
        return this.#signIn(tablet);
      case 4:
        await this.#recordDecision(tablet);
        return this.#loseReply(tablet);
      case 5:
      case 6:
        await this.#recordDecision(tablet);
        return this.#signIn(tablet);
      default:
        return this.#recordDecision(tablet);
    }
  }

  /** Leaves the tablet without a connection, so that only the steps sync. */
  async #signIn(tablet: Page): Promise<void> {
    await cluster.signIn(tablet, this.#deviceId, this.#assignedId);
    this.#holders.set(tablet, this.#assignedId);
    for (const path of ["**/sync", "**/sealed-actions"]) {
      await tablet.route(path, (route) => route.abort());
    }
  }

  async #recordDecision(tablet: Page): Promise<void> {
    const memberId = this.#holders.get(tablet) ?? "";
    const note = `${memberId} draw ${this.#drawCount}`;
    await clickButton(tablet.getByRole("navigation"), memberId);
    await recordDecision(tablet, note);
    this.#notes.push({ tablet, memberId, note });
  }

  async #loseReply(tablet: Page): Promise<void> {
    await tablet.goto("about:blank");
    const delivery = new Promise((resolve) => {
      void tablet.route("**/sync", (route) => resolve(route.fetch().then(() => route.abort())), {
        times: 1,
      });
    });
    await tablet.goto(appUrl.href);
    await delivery;
  }
}

test("a restored cluster", async (context) => {
  const openProfile = await launchForRestores(context, cluster);

  await context.test(
    "gets each decision once, and a clinician sees only their own patients",
    async () => {
      const sequences: DeviceSequence[] = [];
      for (const seed of SEEDS) {
        const sequence = new DeviceSequence(seed, [await openProfile(), await openProfile()]);
        await sequence.createCaseloads();
        sequences.push(sequence);
      }
      for (let round = 0; round < ROUND_COUNT; round++) {
        await Promise.all(sequences.map((sequence) => sequence.runSteps()));
        await cluster.createBackup();
        await Promise.all(sequences.map((sequence) => sequence.runSteps()));
        await cluster.restoreBackup();
      }
      for (const sequence of sequences) {
        await sequence.signInAll();
        await sequence.checkSavedNotes();
      }
    },
  );

  await context.test(
    "gets a decision from a tablet that was handed to another device id",
    async () => {
      const tablet = await openProfile();
      await cluster.createCaseload("author");
      await cluster.createCaseload("successor");
      await cluster.signIn(tablet, "device-a", "author");
      await cluster.createBackup();
      await recordDecision(tablet, "before the handover");
      await waitForText(tablet, "Last accepted");
      await signOut(tablet);
      await cluster.signIn(tablet, "device-b", "successor");
      await cluster.restoreBackup();
      await cluster.signIn(tablet, "device-b", "successor");
      assert.deepEqual(
        (await cluster.listActions("author")).map(({ note, deviceId, clinicianId, outcome }) => [
          note,
          deviceId,
          clinicianId,
          outcome,
        ]),
        [["before the handover", "device-a", "author", "applied"]],
      );
      assert.doesNotMatch(await dumpStorage(tablet), /before the handover/);
    },
  );

  await context.test(
    "makes the tablet say which decision is in review and which is lost",
    async () => {
      await cluster.createCaseload("lost");
      await cluster.createBackup();
      const [discarded, tablet] = [await openProfile(), await openProfile()];
      for (const page of [discarded, tablet]) {
        await cluster.signIn(page, "device", "lost");
        await clickButton(page, "Work offline");
        await recordDecision(page, "after the backup");
        await cluster.signIn(page, "device", "lost");
      }
      await discarded.close();
      await signOut(tablet);
      await cluster.restoreBackup();
      await cluster.signIn(tablet, "device", "lost");
      await waitForText(tablet, "the action is in review");
      await waitForText(tablet, "this tablet no longer has decision 1");
      assert.doesNotMatch(await tablet.content(), /malformed|Unknown member/);
    },
  );
});
