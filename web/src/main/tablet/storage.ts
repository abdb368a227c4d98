import { openDB } from "idb";
import type { Schemas } from "../shared/schemas";
import type { BundleEntry, BundleHeader } from "./bundles";
import type { ClockReference } from "./clock";
import { listPending, type Outbox } from "./outbox";
import type { Credentials } from "./protocol";

/** A package in signed form, which is verified again whenever it is loaded for display. */
export interface StoredPackage {
  memberId: string;
  packageId: string;
  memberName: string;
  signed: BundleEntry | Schemas["SignedPackage"];
}

/** Tells that an applied decision was later undermined. */
export type StoredNotice = Schemas["Notice"] & { isRead?: boolean };

export interface TabletState {
  deviceId: string;
  /** Empty after a sign-out that had to keep unsent decisions. */
  token: string;
  clinicianId?: string;
  worksOffline: boolean;
  outbox: Outbox;
  keys: Schemas["Key"][];
  keysFetchedAtMs: number;
  packages: StoredPackage[];
  bundleHeader?: BundleHeader;
  /** Recalls that the clinician has not yet confirmed reading. */
  recalls: { packageId: string; memberName: string }[];
  notices: StoredNotice[];
  noticesAfter?: string;
  /** Present if the last download left out the visits from this time on. */
  visitsOmittedFrom?: string;
  lastDownload: ClockReference | null;
}

const NAME = "cireda-tablet";
const STORE = "state";
const KEY = "tablet";

const database = openDB<{ [STORE]: { key: string; value: TabletState | null } }>(NAME, 1, {
  upgrade: (created) => void created.createObjectStore(STORE),
});
const changePublisher = new BroadcastChannel(NAME);

function createState(): Omit<TabletState, keyof Credentials> {
  return {
    worksOffline: false,
    outbox: { lastSequence: 0, entries: [] },
    keys: [],
    keysFetchedAtMs: 0,
    packages: [],
    recalls: [],
    notices: [],
    lastDownload: null,
  };
}

/** Adds the fields that an earlier release did not store. */
function completeState(stored?: TabletState | null): TabletState | null {
  return stored ? { ...createState(), ...stored } : null;
}

export async function loadState(): Promise<TabletState | null> {
  return completeState(await (await database).get(STORE, KEY));
}

/** Calls `listener` after each change by any tab, this one included. Returns the unsubscriber. */
export function subscribeToState(listener: () => void): () => void {
  const channel = new BroadcastChannel(NAME);
  channel.onmessage = listener;
  return () => channel.close();
}

/** One transaction, which excludes other tabs and reaches the disk before it resolves. */
async function replaceState(compute: (state: TabletState | null) => TabletState | null) {
  const transaction = (await database).transaction(STORE, "readwrite", { durability: "strict" });
  const state = compute(completeState(await transaction.store.get(KEY)));
  await Promise.all([transaction.store.put(state, KEY), transaction.done]);
  changePublisher.postMessage(null);
}

export function updateState(mutate: (state: TabletState) => void): Promise<void> {
  return replaceState((state) => {
    if (!state) {
      throw new Error("This tablet is signed out");
    }
    mutate(state);
    return state;
  });
}

/** Runs `task` while no tab syncs, signs in or signs out. */
export async function runExclusively(task: () => Promise<void>): Promise<void> {
  await navigator.locks.request(NAME, task);
}

function checkNothingPending(state: TabletState | null): void {
  if (state && listPending(state.outbox).length > 0) {
    throw new Error(`Device ${state.deviceId} has unsent decisions. Sync it first.`);
  }
}

/** A new token for the same device keeps its outbox. */
export function saveCredentials(credentials: Credentials): Promise<void> {
  return replaceState((state) => {
    if (state?.deviceId === credentials.deviceId) {
      return { ...state, ...credentials };
    }
    checkNothingPending(state);
    return { ...createState(), ...credentials };
  });
}

/** Unsent decisions prevent a sign-out, unless `keepsUnsent` leaves them for the next sign-in. */
export function signOut(keepsUnsent: boolean): Promise<void> {
  return runExclusively(() =>
    replaceState((state) => {
      const entries = state ? listPending(state.outbox) : [];
      if (state && keepsUnsent && entries.length > 0) {
        const { deviceId, clinicianId, noticesAfter, outbox } = state;
        return {
          ...createState(),
          deviceId,
          token: "",
          clinicianId,
          noticesAfter,
          outbox: { ...outbox, entries },
        };
      }
      checkNothingPending(state);
      return null;
    }),
  );
}
