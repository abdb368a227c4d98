import { openDB } from "idb";
import type { Schemas } from "../shared/schemas";
import type { BundleEntry, BundleHeader } from "./bundles";
import type { ClockReference } from "./clock";
import { hideEntry, isUnreadVerdict, listPending, type Outbox } from "./outbox";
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
  /** Empty after a sign-out, which keeps the decisions. */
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
  /** The `noticesAfter` of each earlier clinician. */
  earlierCursors?: Map<string | undefined, string | undefined>;
  /** Present if the last download left out the visits from this time on. */
  visitsOmittedFrom?: string;
  lastDownload: ClockReference | null;
  /** Whether a sync signed the tablet out, because the device has another clinician. */
  wasReassigned?: boolean;
  /** The signed-out states of other device ids, which a restore may still need. */
  earlierDevices?: TabletState[];
}

const NAME = "cireda-tablet";
const STORE = "state";
const KEY = "tablet";

function openDatabase() {
  return openDB<{ [STORE]: { key: string; value: TabletState | null } }>(NAME, 1, {
    upgrade: (created) => void created.createObjectStore(STORE),
    terminated: reopenDatabase,
  });
}

/** The browser closes the database when the site's data is cleared. */
function reopenDatabase(): void {
  database = openDatabase();
  changePublisher.postMessage(true);
}

let database = openDatabase();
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
  const transaction = (await database).transaction(STORE);
  const [stored] = await Promise.all([transaction.store.get(KEY), transaction.done]);
  return completeState(stored);
}

/** Calls `listener` after each change by any tab, this one included. Returns the unsubscriber. */
export function subscribeToState(listener: (wasCleared: boolean) => void): () => void {
  const channel = new BroadcastChannel(NAME);
  channel.onmessage = ({ data }) => listener(data === true);
  return () => channel.close();
}

/** One transaction, which excludes other tabs and reaches the disk before it resolves. */
async function replaceState(compute: (state: TabletState | null) => TabletState | null) {
  const transaction = (await database).transaction(STORE, "readwrite", { durability: "strict" });
  const state = compute(completeState(await transaction.store.get(KEY)));
  await Promise.all([transaction.store.put(state, KEY), transaction.done]).catch((cause) => {
    // The browser's own error has no message.
    throw cause?.name === "QuotaExceededError"
      ? new Error("Nothing was saved, because this tablet's storage is full", { cause })
      : cause;
  });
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

/** Returns the `noticesAfter` with which the cluster sends the unread notices again. */
export function findUnreadCursor({ notices, noticesAfter }: TabletState): string | undefined {
  const unreadTime = notices
    .filter(({ isRead }) => !isRead)
    .map(({ systemTime }) => systemTime)
    .sort()[0];
  return unreadTime ? new Date(Date.parse(unreadTime) - 1).toISOString() : noticesAfter;
}

function hasUniqueData({ outbox, recalls }: TabletState): boolean {
  return outbox.entries.length > 0 || recalls.length > 0;
}

/** Keeps what exists nowhere else: decisions, and the verdicts and recalls that nobody has read. */
function eraseState(state: TabletState): TabletState {
  const { deviceId, clinicianId, outbox, recalls, earlierDevices, earlierCursors } = state;
  const entries = outbox.entries.map((entry) =>
    !entry.result || entry.isHidden || isUnreadVerdict(entry)
      ? entry
      : hideEntry(entry, clinicianId),
  );
  return {
    ...createState(),
    deviceId,
    token: "",
    clinicianId,
    earlierDevices,
    earlierCursors,
    recalls,
    noticesAfter: findUnreadCursor(state),
    outbox: { ...outbox, entries },
  };
}

/** A new token for a known device keeps its outbox. `mutate` runs in the same transaction. */
export function saveCredentials(
  credentials: Credentials,
  mutate: (state: TabletState) => void,
): Promise<void> {
  return replaceState((current) => {
    const isSameDevice = ({ deviceId }: TabletState) => deviceId === credentials.deviceId;
    if (current && !isSameDevice(current)) {
      checkNothingPending(current);
    }
    const known = current
      ? [{ ...current, earlierDevices: undefined }, ...(current.earlierDevices ?? [])]
      : [];
    const state = {
      ...(known.find(isSameDevice) ?? createState()),
      ...credentials,
      worksOffline: false,
      wasReassigned: false,
      earlierDevices: known
        .filter((other) => !isSameDevice(other) && hasUniqueData(other))
        .map(eraseState),
    };
    mutate(state);
    return state;
  });
}

/** Unsent decisions prevent a sign-out, unless `keepsUnsent` leaves them for the next sign-in. */
export function signOut(keepsUnsent: boolean): Promise<void> {
  return runExclusively(() =>
    replaceState((state) => {
      if (!keepsUnsent) {
        checkNothingPending(state);
      }
      return state && (hasUniqueData(state) || state.earlierDevices?.length)
        ? eraseState(state)
        : null;
    }),
  );
}
