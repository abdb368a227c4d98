// Keeps the state as one IndexedDB record, always locked, and tells every tab of each change.
import { type IDBPDatabase, openDB } from "idb";
import { findExpiredOutbox } from "./expiry";
import { convertLegacyState, type LegacyState } from "./legacy";
import {
  type ActiveSession,
  type ActiveState,
  countUnsent,
  createState,
  isActive,
  type TabletState,
} from "./state";
import { lockState, unlockState } from "./transitions";

const NAME = "cireda-tablet";
const STORE = "state";
const KEY = "tablet";
/** Keeps an earlier release, which may still run in another tab, from writing its own format. */
const DATABASE_VERSION = 2;
const MARKER_KEY = "cireda-tablet-marker";
/** The ports of a host share its cookies, but each has its own database. */
const MARKER_COOKIE_NAME = `${MARKER_KEY}-${location.port}`;
const MARKER_COOKIE_ATTRIBUTES = `Path=/tablet; Max-Age=${365 * 86_400}; Secure; SameSite=Strict`;
const LOCK_MESSAGE = "lock";
const LOSS_CHECK_INTERVAL_MS = 2000;

type Schema = { [STORE]: { key: string; value: TabletState | LegacyState } };

export interface StorageListener {
  onChange(state: TabletState): Promise<void>;
  /** The state is unknown until the next `onChange`. */
  onUnavailable(message: string): void;
}

const channel = new BroadcastChannel(NAME);
/** Only in this tab's memory: a browser writes every kind of storage to the disk. */
let passphraseKey: string | undefined;
let listener: StorageListener | undefined;
let publishedState: TabletState | undefined;
let connection: Promise<IDBPDatabase<Schema>> | undefined;

/**
 * What a missing record has lost. Local storage has a copy, and so has a cookie, which a browser
 * writes later but keeps when it evicts the others.
 */
let marker: { deviceId?: string; unsentCount: number } | null = JSON.parse(
  localStorage.getItem(MARKER_KEY) ??
    decodeURIComponent(
      new RegExp(`${MARKER_COOKIE_NAME}=([^;]+)`).exec(document.cookie)?.[1] ?? "null",
    ),
);

function openDatabase(): Promise<IDBPDatabase<Schema>> {
  return openDB<Schema>(NAME, DATABASE_VERSION, {
    upgrade: (database, oldVersion) => void (oldVersion === 0 && database.createObjectStore(STORE)),
    blocked: () =>
      listener?.onUnavailable("The app was updated. Close its other tabs to continue."),
    blocking: (_current, _next, event) => (event.target as IDBDatabase).close(),
  });
}

/** A browser may close the connection of a suspended tab, with or without an event. */
async function beginTransaction<Mode extends "readonly" | "readwrite">(mode: Mode) {
  const begin = async () => {
    connection ??= openDatabase();
    return (await connection).transaction(STORE, mode, { durability: "strict" });
  };
  return begin().catch(() => {
    closeConnection();
    return begin();
  });
}

function closeConnection(): void {
  connection?.then((database) => database.close()).catch(() => {});
  connection = undefined;
}

function reportFailure(cause: unknown): never {
  closeConnection();
  // The browser's own errors are empty or technical.
  throw new Error(
    cause instanceof DOMException && cause.name === "QuotaExceededError"
      ? "Nothing was saved, because this tablet's storage is full"
      : "This tablet's storage is not available",
    { cause },
  );
}

function decodeState(stored?: TabletState | LegacyState): TabletState {
  if (!stored) {
    return createState(marker ? { status: "storageLost", ...marker } : { status: "signedOut" });
  }
  if (!("session" in stored)) {
    return convertLegacyState(stored);
  }
  return unlockState(stored, findExpiredOutbox(stored) ? undefined : passphraseKey);
}

export async function loadState(): Promise<TabletState> {
  const { store, done } = await beginTransaction("readonly").catch(reportFailure);
  const [stored] = await Promise.all([store.get(KEY), done]).catch(reportFailure);
  return decodeState(stored);
}

async function publishState(state: TabletState): Promise<void> {
  publishedState = state;
  const { status, deviceId } = state.session;
  if (status !== "storageLost" && deviceId) {
    marker = { deviceId, unsentCount: countUnsent(state) };
  }
  localStorage.setItem(MARKER_KEY, JSON.stringify(marker));
  // biome-ignore lint/suspicious/noDocumentCookie: the Cookie Store API is asynchronous.
  document.cookie = `${MARKER_COOKIE_NAME}=${encodeURIComponent(JSON.stringify(marker))}; ${MARKER_COOKIE_ATTRIBUTES}`;
  await listener?.onChange(state);
}

/** Locks a session whose token has expired, and keeps a clock that is set back from undoing that. */
async function enforceExpiry(): Promise<void> {
  if (publishedState && findExpiredOutbox(publishedState)?.accessDeadlineMs) {
    await updateState((state) => {
      const outbox = findExpiredOutbox(state);
      if (outbox) {
        outbox.accessDeadlineMs = 0;
      }
    });
    if (findExpiredOutbox(publishedState)) {
      await lockAllTabs();
    }
  }
}

/** Reports the state now, after each change by any tab, and once the browser has deleted it. */
export function watchState(newListener: StorageListener): void {
  listener = newListener;
  let hasFailed = false;
  async function refreshState(isChanged: boolean) {
    try {
      const { store, done } = await beginTransaction("readonly");
      const [recordCount] = await Promise.all([store.count(), done]);
      if (isChanged || hasFailed || recordCount === 0) {
        hasFailed = false;
        await publishState(await loadState());
      }
      await enforceExpiry();
    } catch {
      closeConnection();
      hasFailed = true;
      newListener.onUnavailable(
        "This tablet's storage is not available. Restart the browser if this lasts.",
      );
    }
  }
  channel.onmessage = ({ data }) => {
    passphraseKey = data === LOCK_MESSAGE ? undefined : passphraseKey;
    void refreshState(true);
  };
  // Not every way of deleting a site's data raises an event.
  setInterval(() => refreshState(false), LOSS_CHECK_INTERVAL_MS);
  void refreshState(true);
}

/** Unlocks this tab with `key`, or locks it without one. */
export async function setPassphraseKey(key?: string): Promise<void> {
  passphraseKey = key;
  await publishState(await loadState());
}

export function lockAllTabs(): Promise<void> {
  channel.postMessage(LOCK_MESSAGE);
  return setPassphraseKey();
}

/**
 * One transaction, which excludes other tabs. It resolves once it is on the disk and on screen.
 * `newKey` is the passphrase key of a vault that `mutate` creates.
 */
export async function updateState(
  mutate: (state: TabletState) => void,
  newKey?: string,
): Promise<void> {
  const { store, done } = await beginTransaction("readwrite").catch(reportFailure);
  const state = decodeState(await store.get(KEY).catch(reportFailure));
  mutate(state);
  const locked = lockState(state);
  await Promise.all([store.put(locked, KEY), done]).catch(reportFailure);
  passphraseKey = newKey ?? passphraseKey;
  channel.postMessage(newKey ? LOCK_MESSAGE : null);
  // The tab may have been locked during the write.
  await publishState(passphraseKey ? state : locked);
}

/** As `updateState`, but refuses unless the clinician and device of `owner` are still active. */
export function updateSession(
  owner: ActiveSession,
  mutate: (state: ActiveState) => void,
): Promise<void> {
  return updateState((state) => {
    if (
      !isActive(state) ||
      state.session.deviceId !== owner.deviceId ||
      state.session.clinicianId !== owner.clinicianId
    ) {
      throw new Error("Nothing was saved, because you are no longer signed in");
    }
    mutate(state);
  });
}

/** Runs `task` while no tab syncs, signs in or signs out. */
export async function runExclusively(task: () => Promise<void>): Promise<void> {
  await navigator.locks.request(NAME, task);
}
