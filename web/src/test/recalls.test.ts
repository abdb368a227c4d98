import assert from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import type { Schemas } from "../main/shared/schemas";
import { generateKey } from "../main/shared/sealing";
import { recordRecalls } from "../main/tablet/recalls";
import { createState, isActive, type StoredPackage, type TabletState } from "../main/tablet/state";
import { closeSession, lockState, openSession, unlockState } from "../main/tablet/transitions";
import { Wire } from "../main/tablet/wire";

const PASSPHRASE_KEY = generateKey();
const CLUSTER_KEY = generateKey();
const PACKAGE = { memberId: "m-1", packageId: "p-1", memberName: "Ruth Berger" };

function signIn(state: TabletState, clinicianId = "ann", passphraseKey = generateKey()): void {
  const keys = {
    clinicianId,
    storageKey: CLUSTER_KEY,
    authorKey: CLUSTER_KEY,
    sealingKey: CLUSTER_KEY,
    relayGrant: "",
    uploadGrant: "",
  };
  openSession(state, { deviceId: "d-1", token: "token" }, keys, passphraseKey);
}

function getSession(state: TabletState) {
  return isActive(state) ? state.session : assert.fail("the session is not active");
}

function createEntry(identityVersion: number): StoredPackage["signed"] {
  const payload = toBinary(Wire.PackageSchema, create(Wire.PackageSchema, { identityVersion }));
  return { payload, versions: [] };
}

/** Returns a locked state that holds `PACKAGE` and a draft on it, and has received its recall. */
function createRecalledState(reason: Schemas["Recall"]["reason"], signed = createEntry(1)) {
  const active = createState({ status: "signedOut" });
  signIn(active, "ann", PASSPHRASE_KEY);
  const session = getSession(active);
  session.download = {
    packages: [{ ...PACKAGE, signed }],
    keys: [],
    clock: { systemTimeMs: 0, deviceTimeMs: 0 },
  };
  session.data.findingDrafts = [{ ...PACKAGE, identityVersion: 1, values: { weight: "160" } }];
  session.data.knownAlertKeys = ["1 m-1:metformin-renal", "1 m-1:2:drug-allergy"];
  const state = lockState(active);
  recordRecalls(state, [{ packageId: PACKAGE.packageId, reason }]);
  return state;
}

const ENDINGS: Record<string, (state: TabletState) => void> = {
  "its clinician's sign-in": () => {},
  "a revocation": (state) => closeSession(state, { status: "revoked", wasReassigned: false }),
  "another clinician's sign-in": (state) => {
    signIn(state, "bob");
    assert.deepEqual(getSession(state).data.recalls, []);
  },
};

for (const [name, endSession] of Object.entries(ENDINGS)) {
  test(`a locked session's recall is shown once after ${name}`, () => {
    let state = lockState(createRecalledState("identityChanged"));
    endSession(state);
    state = lockState(state);
    assert.doesNotMatch(JSON.stringify(state), /Ruth/);

    signIn(state);

    const { data } = getSession(state);
    assert.deepEqual(data.recalls, [{ packageId: "p-1", memberName: "Ruth Berger" }]);
    assert.deepEqual(data.findingDrafts?.[0]?.values, {});
    data.recalls = [];
    signIn(state);
    assert.deepEqual(getSession(state).data.recalls, []);
  });
}

test("a lost package is deleted if it reflects a change of identity", () => {
  const createJws = (identityVersion: number) => ({
    protected: "",
    payload: JSON.stringify({ identityVersion }),
    signature: "",
  });
  for (const createSigned of [createEntry, createJws]) {
    const counts = [1, 2].map((identityVersion) => {
      const state = createRecalledState("packageLost", createSigned(identityVersion));
      const { download, data } = getSession(unlockState(state, PASSPHRASE_KEY));
      return { packageCount: download?.packages.length, recallCount: data.recalls.length };
    });
    assert.deepEqual(counts, [
      { packageCount: 1, recallCount: 0 },
      { packageCount: 0, recallCount: 1 },
    ]);
  }
});

test("a recall erases the alert keys of its member only", () => {
  const state = unlockState(createRecalledState("identityChanged"), PASSPHRASE_KEY);
  assert.deepEqual(getSession(state).data.knownAlertKeys, ["1 m-1:2:drug-allergy"]);
});

test("a repeated recall keeps the alert keys of the corrected package", () => {
  const state = unlockState(createRecalledState("identityChanged"), PASSPHRASE_KEY);
  const { download, data } = getSession(state);
  download?.packages.push({ ...PACKAGE, packageId: "p-2", signed: createEntry(2) });
  data.findingDrafts = [{ ...PACKAGE, identityVersion: 1, values: {} }];
  data.knownAlertKeys = ["2 m-1:metformin-renal"];

  recordRecalls(state, [{ packageId: PACKAGE.packageId, reason: "identityChanged" }]);

  assert.deepEqual(data.knownAlertKeys, ["2 m-1:metformin-renal"]);
});
