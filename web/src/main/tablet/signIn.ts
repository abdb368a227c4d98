import { ApiError } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { derivePassphraseKey } from "../shared/sealing";
import { replaceTabletToken } from "../shared/signInLinks";
import { EXPIRY_MESSAGE, findExpiredOutbox } from "./expiry";
import { syncWithoutToken } from "./lockedSync";
import { listUnsent } from "./outbox";
import { createPasskey, openPasskey, type Passkey } from "./passkey";
import { type Credentials, fetchStorageKey } from "./protocol";
import { type ActiveSession, getOutbox, isActive, type TabletState } from "./state";
import {
  loadState,
  lockAllTabs,
  runExclusively,
  setPassphraseKey,
  updateSession,
  updateState,
} from "./storage";
import {
  closeSession,
  createVault,
  isSameSession,
  openSession,
  renewSession,
  unlockState,
} from "./transitions";

const UNLOCK_SYNC_TIMEOUT_MS = 3000;

/** Credentials that the cluster has accepted. They are stored only under a passphrase. */
export interface AcceptedCredentials extends Credentials {
  keys: Schemas["StorageKey"];
}

/** Renews the active session, or else returns the argument of `choosePassphrase`. */
export async function signIn(credentials: Credentials): Promise<AcceptedCredentials | undefined> {
  const refusal = new ApiError(
    401,
    { detail: `This is not a valid token of device ${credentials.deviceId}.` },
    0,
  );
  if (!credentials.deviceId) {
    throw new ApiError(401, { detail: "It is a user's link, for the console." }, 0);
  }
  if (!/^[!-~]+$/.test(credentials.token)) {
    throw refusal;
  }
  const keys = await fetchStorageKey(credentials).catch((failure) => {
    const code = failure instanceof ApiError && failure.problem.code;
    throw code === "unauthenticated" || code === "forbidden" ? refusal : failure;
  });
  const state = await loadState();
  if (!isActive(state) || !isSameSession(state, credentials, keys.clinicianId)) {
    return { ...credentials, keys };
  }
  await runExclusively(() =>
    updateSession(state.session, (current) => renewSession(current, credentials.token, keys)),
  );
  await replaceTabletToken(credentials.token);
  return undefined;
}

/** Completes a sign-in. Without `accepted`, encrypts the session that an earlier release opened. */
export async function choosePassphrase(
  passphrase: string,
  accepted?: AcceptedCredentials,
): Promise<void> {
  await runExclusively(async () => {
    const { passphraseSalt } = await loadState();
    const key = await derivePassphraseKey(passphrase, passphraseSalt);
    await updateState((state) => {
      state.passphraseSalt = passphraseSalt;
      if (accepted) {
        openSession(state, accepted, accepted.keys, key);
      } else if (isActive(state) && !state.session.dataKey) {
        createVault(state, key);
      }
    }, key);
  });
  if (accepted) {
    await replaceTabletToken(accepted.token);
  }
}

/**
 * Gives a reachable cluster the time to end the session or to recall packages before they show.
 * The timeout starts after `obtainKey`, which can occupy the thread for longer.
 */
async function syncBeforeUnlock<Key>(
  locked: TabletState,
  obtainKey: () => Promise<Key>,
): Promise<Key> {
  const sync = runExclusively(() => syncWithoutToken(locked)).catch(() => {});
  const key = await obtainKey();
  await Promise.race([sync, new Promise((resolve) => setTimeout(resolve, UNLOCK_SYNC_TIMEOUT_MS))]);
  const state = await loadState();
  if (state.session.status === "locked" && findExpiredOutbox(state)) {
    throw new Error(EXPIRY_MESSAGE);
  }
  return key;
}

/** Needs no connection. Only the passphrase adds a passkey, so that an unattended tablet cannot get one. */
export async function unlockSession(passphrase: string, addsPasskey = false): Promise<void> {
  const state = await loadState();
  const key = await syncBeforeUnlock(state, () =>
    derivePassphraseKey(passphrase, state.passphraseSalt),
  );
  const { session } = unlockState(structuredClone(state), key);
  if (session.status !== "active") {
    throw new Error("The passphrase is wrong.");
  }
  if (addsPasskey) {
    const passkey = await createPasskey(session.clinicianId, key);
    await updateState((current) => {
      // Another tab may have signed in meanwhile.
      const [vault] = current.vaults;
      if (vault && isActive(unlockState(current, key))) {
        vault.passkey = passkey;
      }
    }, key);
  } else {
    await setPassphraseKey(key);
  }
}

export async function unlockWithPasskey(passkey: Passkey): Promise<void> {
  const key = await syncBeforeUnlock(await loadState(), () => openPasskey(passkey));
  if (!isActive(unlockState(await loadState(), key))) {
    throw new Error("This passkey no longer unlocks the tablet. Enter the passphrase.");
  }
  await setPassphraseKey(key);
}

/** Refuses while the session has unsent decisions, which would wait for the next sign-in. */
export async function signOut(session: ActiveSession): Promise<void> {
  const { deviceId, clinicianId } = session;
  await runExclusively(() =>
    updateSession(session, (state) => {
      if (
        listUnsent(getOutbox(state, deviceId)).some((entry) => entry.clinicianId === clinicianId)
      ) {
        throw new Error("This tablet has unsent decisions. Sync it first.");
      }
      closeSession(state, { status: "signedOut", deviceId });
    }),
  );
  await lockAllTabs();
  await replaceTabletToken();
}
