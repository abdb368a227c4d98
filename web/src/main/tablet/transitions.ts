// The transitions of the state machine in state.ts.
import type { Schemas } from "../shared/schemas";
import { generateKey, sealValue, unsealValue } from "../shared/sealing";
import { recordExpiry } from "./expiry";
import { sealToCluster } from "./hpke";
import { appendEntry, isSealed, type OutboxEntry } from "./outbox";
import type { Credentials } from "./protocol";
import { applyRecalls, listRecallable, recordRecalls } from "./recalls";
import { addSealedAction, sealEntry, unsealEntry } from "./sealedEntries";
import {
  type ActiveState,
  createClinicianData,
  getOutbox,
  type InactiveSession,
  isActive,
  type PackageSummary,
  type TabletState,
  type Vault,
} from "./state";
import { summarizePackages } from "./storedPackages";

const DATA_PURPOSE = "data";
const HELD_PURPOSE = "held";
const KEY_PURPOSE = "dataKey";
const SESSION_PURPOSE = "session";

function mapEntries(state: TabletState, convert: (entry: OutboxEntry) => OutboxEntry): void {
  state.outboxes = state.outboxes.map((outbox) => ({
    ...outbox,
    entries: outbox.entries.map(convert),
  }));
}

function unsealEntries(state: TabletState, clinicianId: string, dataKeys: string[]): void {
  mapEntries(state, (entry) =>
    entry.clinicianId === clinicianId ? unsealEntry(entry, dataKeys) : entry,
  );
}

function findDataKey(vault: Vault, passphraseKey?: string, storageKey?: string) {
  return (
    unsealValue(vault.byPassphrase, passphraseKey, KEY_PURPOSE) ??
    unsealValue(vault.byStorageKey, storageKey, KEY_PURPOSE)
  );
}

/** Replaces the fields of `state`, so that a shallow copy of it keeps its session. */
export function closeSession(state: TabletState, next: InactiveSession): void {
  const { sealingKey } = state;
  const session = isActive(state) ? state.session : undefined;
  mapEntries(state, (entry) => {
    const author = entry.clinicianId === session?.clinicianId ? session : undefined;
    if (sealingKey) {
      addSealedAction(entry, sealingKey, author?.keys?.authorKey);
    }
    return sealEntry(entry, author?.dataKey);
  });
  if (session?.dataKey) {
    const { clinicianId, data, dataKey, keys } = session;
    const sealed = {
      clinicianId,
      data: sealValue(data, dataKey, DATA_PURPOSE),
      byStorageKey: keys && sealValue(dataKey, keys.storageKey, KEY_PURPOSE),
    };
    // The session's vault is the first.
    state.vaults = state.vaults.map((vault, index) =>
      index === 0 ? { ...vault, ...sealed } : vault,
    );
  } else if (session) {
    // The cluster repeats unread notices, but no recall.
    const { recalls, unsentReads } = session.data;
    state.plainData.set(session.clinicianId, { recalls, unsentReads });
  }
  if (next.status !== "locked") {
    // The next user of the device may be able to confirm a passkey that is stored on it.
    state.vaults = state.vaults.map(({ passkey: _, ...vault }) => vault);
    const [vault] = state.vaults;
    if (vault && state.session.status === "locked" && state.session.recalls?.length) {
      const { recalls, heldPackages } = state.session;
      vault.pendingRecalls = { recalls, heldPackages };
    }
    const { status, deviceId } = state.session;
    for (const outbox of state.outboxes.filter((other) => other.deviceId === deviceId)) {
      outbox.hasUnreportedErasure ||= status === "active" || status === "locked";
    }
  }
  state.session = next;
}

/** Returns what the database stores for `state`. */
export function lockState(state: TabletState): TabletState {
  const locked = { ...state };
  if (!isActive(state)) {
    closeSession(locked, state.session as InactiveSession);
  } else if (state.session.dataKey) {
    const { data: _, ...content } = state.session;
    const { deviceId, clinicianId, worksOffline, dataKey, keys } = state.session;
    closeSession(locked, {
      status: "locked",
      deviceId,
      clinicianId,
      worksOffline,
      content: sealValue(content, dataKey, SESSION_PURPOSE),
      heldPackages: sealValue(summarizePackages(content.download), dataKey, HELD_PURPOSE),
      sealedPackages:
        keys &&
        sealToCluster("packages", listRecallable(state), deviceId, keys.sealingKey, keys.authorKey),
    });
  }
  return locked;
}

/** Activates a locked session if `passphraseKey` is its clinician's. */
export function unlockState(state: TabletState, passphraseKey?: string): TabletState {
  const [vault] = state.vaults;
  if (state.session.status === "locked" && vault) {
    const dataKey = findDataKey(vault, passphraseKey);
    const content = unsealValue(state.session.content, dataKey, SESSION_PURPOSE);
    const data = unsealValue(vault.data, dataKey, DATA_PURPOSE);
    if (dataKey && content && data) {
      const { recalls = [] } = state.session;
      state.session = { ...content, data };
      unsealEntries(state, content.clinicianId, [dataKey]);
      recordRecalls(state, recalls);
    }
  }
  return state;
}

/** Gives the session a new data key under `passphraseKey`. Earlier passphrases no longer open it. */
export function createVault(state: ActiveState, passphraseKey: string): void {
  const { session } = state;
  session.dataKey = generateKey();
  state.vaults.unshift({
    clinicianId: session.clinicianId,
    byPassphrase: sealValue(session.dataKey, passphraseKey, KEY_PURPOSE),
    data: sealValue(session.data, session.dataKey, DATA_PURPOSE),
  });
}

/** Whether `state` is active for the clinician and device of a sign-in. */
export function isSameSession(
  { session }: TabletState,
  { deviceId, token }: Credentials,
  clinicianId: string,
): boolean {
  // Release 0.1.0 did not store the clinician, but a token has only one.
  return (
    session.status === "active" &&
    session.deviceId === deviceId &&
    (session.clinicianId === clinicianId || (session.token === token && !session.clinicianId))
  );
}

/** Replaces the token and the keys of the active session, which keeps its packages. */
export function renewSession(state: ActiveState, token: string, keys: Schemas["StorageKey"]): void {
  const { deviceId, clinicianId: previousId } = state.session;
  const { clinicianId, relayGrant, uploadGrant } = keys;
  mapEntries(state, (entry) =>
    entry.clinicianId === previousId ? { ...entry, clinicianId } : entry,
  );
  state.session = { ...state.session, token, clinicianId, keys, worksOffline: false };
  state.sealingKey = keys.sealingKey;
  if (!state.outboxes.some((outbox) => outbox.deviceId === deviceId)) {
    state.outboxes.push({ deviceId, lastSequence: 0, entries: [] });
  }
  Object.assign(getOutbox(state, deviceId), {
    relayGrant,
    uploadGrant,
    hasUnreportedErasure: false,
  });
  recordExpiry(getOutbox(state, deviceId), keys);
}

/** Activates `credentials`, with the clinician's data that `keys` or `passphraseKey` opens. */
export function openSession(
  state: TabletState,
  { deviceId, token }: Credentials,
  keys: Schemas["StorageKey"],
  passphraseKey: string,
): void {
  const { clinicianId } = keys;
  closeSession(state, { status: "signedOut" });
  // It has no notice cursor, which is valid only on its device id.
  const data = { ...createClinicianData(), ...state.plainData.get(clinicianId) };
  state.plainData.delete(clinicianId);
  const dataKeys: string[] = [];
  const recalls: Schemas["SealedUploadReply"]["recalls"] = [];
  const held: PackageSummary[] = [];
  for (const vault of state.vaults.filter((candidate) => candidate.clinicianId === clinicianId)) {
    const dataKey = findDataKey(vault, passphraseKey, keys.storageKey);
    const stored = unsealValue(vault.data, dataKey, DATA_PURPOSE);
    if (dataKey && stored) {
      data.recalls.push(...stored.recalls);
      data.notices.push(...stored.notices);
      data.unsentReads.push(...stored.unsentReads);
      data.drafts.push(...stored.drafts);
      data.findingDrafts = [...(data.findingDrafts ?? []), ...(stored.findingDrafts ?? [])];
      data.units ??= stored.units;
      recalls.push(...(vault.pendingRecalls?.recalls ?? []));
      held.push(...(unsealValue(vault.pendingRecalls?.heldPackages, dataKey, HELD_PURPOSE) ?? []));
      dataKeys.push(dataKey);
      state.vaults = state.vaults.filter((other) => other !== vault);
    }
  }
  unsealEntries(state, clinicianId, dataKeys);
  requeueUndelivered(state);
  const session = {
    status: "active" as const,
    deviceId,
    token,
    clinicianId,
    worksOffline: false,
    data,
  };
  const active = Object.assign(state, { session });
  applyRecalls(active, recalls, held);
  createVault(active, passphraseKey);
  renewSession(active, token, keys);
}

/** A placeholder has the sequence of an action that the cluster could not decrypt. */
function requeueUndelivered({ outboxes }: TabletState): void {
  for (const outbox of outboxes) {
    const readable = outbox.entries.filter((entry) => entry.isUndelivered && !isSealed(entry));
    outbox.entries = outbox.entries.filter((entry) => !readable.includes(entry));
    for (const entry of readable) {
      appendEntry(outbox, { ...entry, result: undefined, isUndelivered: false });
    }
  }
}
