import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { formatDemographics } from "../main/shared/format";
import { ApiError } from "../main/shared/http";
import type { Schemas } from "../main/shared/schemas";
import { generateKey, sealValue } from "../main/shared/sealing";
import { explainAging, readClock } from "../main/tablet/clock";
import {
  appendEntry,
  listPending,
  type Outbox,
  recordResults,
  resolveReuse,
  rewindOutbox,
} from "../main/tablet/outbox";
import { verifyPackage } from "../main/tablet/packages";
import { SyncScheduler } from "../main/tablet/scheduler";
import { createState, getOutbox, isActive, type TabletState } from "../main/tablet/state";
import { closeSession, lockState, openSession } from "../main/tablet/transitions";

const HOUR_MS = 3_600_000;

function appendNote(outbox: Outbox, note: string): void {
  appendEntry(outbox, {
    deviceId: "d-1",
    clinicianId: "author",
    action: { kind: "accept", note },
    memberName: "Member",
    summary: "",
  });
}

function applyAction(outbox: Outbox, sequence: number, systemTime: string): void {
  const results = [{ sequence, outcome: "applied" as const, systemTime }];
  recordResults(outbox, { systemTime, acknowledgedThrough: sequence, results });
}

test("a rewind resends retained actions and fills the gap of expired ones", () => {
  const outbox: Outbox = { deviceId: "d-1", lastSequence: 0, entries: [] };
  for (const note of ["first", "second", "third"]) {
    appendNote(outbox, note);
  }
  applyAction(outbox, 1, "2027-01-01T00:00:00Z");
  applyAction(outbox, 2, "2027-02-15T00:00:00Z");
  assert.equal(listPending(outbox).length, 1);

  rewindOutbox(outbox, 0, "other");
  assert.deepEqual(
    listPending(outbox).map(({ action }) => [action.sequence, action.kind && action.note]),
    [
      [1, undefined],
      [2, "second"],
      [3, "third"],
    ],
  );
});

function createKeys(): Schemas["StorageKey"] {
  return {
    clinicianId: "author",
    storageKey: generateKey(),
    authorKey: generateKey(),
    sealingKey: generateKey(),
    relayGrant: "",
    uploadGrant: "",
  };
}

function signIn(
  state: TabletState,
  keys: Schemas["StorageKey"],
  passphraseKey = generateKey(),
  deviceId = "d-1",
) {
  openSession(state, { deviceId, token: "token" }, keys, passphraseKey);
}

/** Returns a signed-out state with one sealed decision. */
function createSealedState(keys: Schemas["StorageKey"], passphraseKey?: string): TabletState {
  const state = createState({ status: "signedOut" });
  signIn(state, keys, passphraseKey);
  appendNote(getOutbox(state, "d-1"), "first");
  closeSession(state, { status: "signedOut" });
  assert.doesNotMatch(JSON.stringify(state), /"first"|"Member"/);
  return state;
}

test("a passkey is kept only while its session is active or locked", () => {
  const passkey = { credentialId: "id", passphraseKey: sealValue("key", generateKey(), "test") };
  const countPasskeys = (state: TabletState) =>
    lockState(state).vaults.filter((vault) => vault.passkey).length;
  const endings: ((state: TabletState) => void)[] = [
    (state) => signIn(state, { ...createKeys(), clinicianId: "other" }),
    (state) => closeSession(state, { status: "signedOut" }),
    (state) => closeSession(state, { status: "revoked", wasReassigned: false }),
  ];
  for (const endSession of endings) {
    const active = createState({ status: "signedOut" });
    signIn(active, createKeys());
    Object.assign(active.vaults[0] ?? {}, { passkey });
    const state = lockState(active);
    assert.equal(countPasskeys(state), 1);

    endSession(state);

    assert.equal(countPasskeys(state), 0);
  }
});

test("a rewind makes a sealed action pending and unread for the clinician who recorded it", () => {
  const keys = createKeys();
  const state = createSealedState(keys);
  const outbox = getOutbox(state, "d-1");
  applyAction(outbox, 1, "2027-01-01T00:00:00Z");
  Object.assign(outbox.entries[0] ?? {}, { isRead: true });

  rewindOutbox(outbox, 0, "other");
  signIn(state, keys);
  assert.deepEqual(
    listPending(getOutbox(state, "d-1")).map((entry) => [
      entry.clinicianId,
      entry.isRead,
      entry.action.note,
    ]),
    [["author", false, "first"]],
  );
});

test("an action that a restored cluster cannot decrypt is kept until its passphrase opens it", () => {
  const passphraseKey = generateKey();
  const state = createSealedState(createKeys(), passphraseKey);
  const outbox = getOutbox(state, "d-1");
  Object.assign(outbox.entries[0] ?? {}, { isUndelivered: true });
  applyAction(outbox, 1, "2027-01-01T00:00:00Z");
  applyAction(outbox, 1, "2028-01-01T00:00:00Z");
  const listNotes = () =>
    listPending(getOutbox(state, "d-1")).map(({ action }) => [action.sequence, action.note]);

  const restoredKeys = createKeys();
  signIn(state, restoredKeys);
  assert.deepEqual(listNotes(), []);
  signIn(state, restoredKeys, passphraseKey);
  assert.deepEqual(listNotes(), [[2, "first"]]);
});

test("a sign-in under another device id requests every unread notice", () => {
  const state = createState({ status: "signedOut" });
  const keys = createKeys();
  const getData = () => (isActive(state) ? state.session.data : assert.fail());
  const recalls = [{ packageId: "p-1", memberName: "Member" }];
  signIn(state, keys);
  Object.assign(getData(), { noticesAfter: "2027-01-01T00:00:00Z", recalls });

  signIn(state, keys, generateKey(), "d-2");
  assert.deepEqual([getData().noticesAfter, getData().recalls], [undefined, recalls]);
});

test("a reused sequence drops a placeholder, and renumbers from a decision on", () => {
  const outbox: Outbox = { deviceId: "d-1", lastSequence: 1, entries: [] };
  appendNote(outbox, "second");
  appendNote(outbox, "third");
  const listSequences = () => listPending(outbox).map(({ action }) => action.sequence);
  rewindOutbox(outbox, 0, "other");

  resolveReuse(outbox, 5);
  assert.deepEqual(listSequences(), [2, 3]);
  resolveReuse(outbox, 5);
  assert.deepEqual(listSequences(), [3, 4]);
  for (let count = 0; count < 3; count++) {
    resolveReuse(outbox, 5);
  }
  assert.deepEqual(listSequences(), [6, 7]);
});

test("a reinstalled device continues after the cluster's cursor", () => {
  const outbox: Outbox = { deviceId: "d-1", lastSequence: 0, entries: [] };
  recordResults(outbox, {
    systemTime: "2027-01-01T00:00:00Z",
    acknowledgedThrough: 41,
    results: [],
  });
  appendNote(outbox, "next");
  assert.equal(listPending(outbox)[0]?.action.sequence, 42);
});

test("a package verifies only unaltered, under a published key and for its device", async () => {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const keys = [{ ...publicKey.export({ format: "jwk" }), kid: "k1" } as Schemas["Key"]];
  const encodeHeader = (crit: string[]) =>
    Buffer.from(JSON.stringify({ alg: "EdDSA", b64: false, kid: "k1", crit })).toString(
      "base64url",
    );
  const header = encodeHeader(["b64"]);
  const payload = '{"deviceId":"d-1","memberId":"é"}';
  const signature = sign(null, Buffer.from(`${header}.${payload}`), privateKey).toString(
    "base64url",
  );
  const signed = { protected: header, payload, signature };

  assert.equal((await verifyPackage(signed, keys, "d-1")).memberId, "é");
  await assert.rejects(
    verifyPackage({ ...signed, payload: `${payload} ` }, keys, "d-1"),
    /signature/,
  );
  await assert.rejects(
    verifyPackage({ ...signed, protected: encodeHeader(["b64", "unknown"]) }, keys, "d-1"),
    /crit/,
  );
  await assert.rejects(verifyPackage(signed, [], "d-1"), /not a published key/);
  const otherCurve = keys.map((key) => Object.assign({}, key, { crv: "X25519" }));
  await assert.rejects(verifyPackage(signed, otherCurve, "d-1"), /not a published key/);
  await assert.rejects(verifyPackage(signed, keys, "d-2"), /issued to device d-1/);
});

test("a package ages by elapsed time, whatever the device's clock error", () => {
  const payload = {
    stale: false,
    staleAt: "2027-01-02T00:00:00Z",
    expiresAt: "2027-01-05T00:00:00Z",
  };
  const reference = { systemTimeMs: Date.parse("2027-01-01T00:00:00Z"), deviceTimeMs: 0 };
  let saved: string | null = null;
  const storage = {
    getItem: () => saved,
    setItem(_: string, value: string) {
      saved = value;
    },
  };
  const explainAt = (hours: number) =>
    explainAging(payload, payload, readClock(reference, hours * HOUR_MS, storage));

  assert.match(explainAt(-1) ?? "", /set back/);
  assert.equal(explainAt(24), null);
  assert.match(explainAt(25) ?? "", /older than its feeds allow/);
  assert.match(explainAt(1) ?? "", /set back/);
  assert.match(explainAt(96) ?? "", /expired/);
  assert.match(explainAt(1) ?? "", /expired/);
});

test("a failed sync backs off exponentially, and a request waits for Retry-After", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(Math, "random", () => 0);
  context.mock.method(performance, "now", () => 0);
  let attemptCount = 0;
  const scheduler = new SyncScheduler(
    () => Promise.reject(++attemptCount < 3 ? new Error("offline") : new ApiError(429, {}, 30_000)),
    () => {},
  );
  const countAttemptsAfter = async (delayMs: number) => {
    context.mock.timers.tick(delayMs);
    await setImmediate();
    return attemptCount;
  };

  scheduler.requestSync();
  assert.equal(await countAttemptsAfter(1), 1);
  assert.equal(await countAttemptsAfter(1000), 2);
  assert.equal(await countAttemptsAfter(1999), 2);
  assert.equal(await countAttemptsAfter(1), 3);
  scheduler.requestSync();
  assert.equal(await countAttemptsAfter(29_999), 3);
  assert.equal(await countAttemptsAfter(1), 4);
});

test("after a 429 a sync is retried within a second of its Retry-After", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(Math, "random", () => 0.99);
  const sync = context.mock.fn(() => Promise.reject(new ApiError(429, {}, 30_000)));
  new SyncScheduler(sync, () => {}).requestSync();
  for (const delayMs of [1, 31_000]) {
    context.mock.timers.tick(delayMs);
    await setImmediate();
  }
  assert.equal(sync.mock.callCount(), 2);
});

test("a package that was stale at its download still ages", () => {
  const payload = {
    stale: true,
    staleAt: "2027-01-01T00:00:00Z",
    expiresAt: "2027-01-09T00:00:00Z",
  };
  const explainAt = (ageMs: number) =>
    explainAging(payload, payload, {
      ageMs,
      systemTimeMs: Date.parse("2027-01-05T00:00:00Z") + ageMs,
      wasSetBack: false,
    });
  assert.equal(explainAt(0), null);
  assert.match(explainAt(72 * HOUR_MS) ?? "", /Every other feed/);
});

test("a date of death is not moved into the browser's time zone", () => {
  const member = { name: "", birthDate: "", sex: "female", deceasedAt: "2027-01-05T00:00:00Z" };
  assert.match(formatDemographics(member), /Deceased 2027-01-05$/);
});

test("a package is flagged once time alone may have changed its advice", () => {
  const payload = {
    stale: false,
    reassessAt: "2027-01-05T01:00:00Z",
    staleAt: "2027-01-06T00:00:00Z",
    expiresAt: "2027-01-09T00:00:00Z",
  };
  const explainAt = (ageMs: number) =>
    explainAging(payload, payload, {
      ageMs,
      systemTimeMs: Date.parse("2027-01-05T00:00:00Z") + ageMs,
      wasSetBack: false,
    });
  assert.equal(explainAt(0), null);
  assert.match(explainAt(HOUR_MS) ?? "", /advice may have changed/);
});
