import { ApiError, sendRequest } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { BatchLimit } from "./batches";
import { verifyEntry, verifyManifest } from "./bundles";
import {
  findLastVerdict,
  listPending,
  RETENTION_MS,
  recordResults,
  removeExpired,
  resolveReuse,
  rewindLostVerdicts,
  rewindOutbox,
} from "./outbox";
import { type Credentials, type SyncReply, sendSync } from "./protocol";
import {
  eraseMovedEvidence,
  hasOtherClinician,
  removeRecalled,
  revealUnreadVerdicts,
  switchClinician,
} from "./recalls";
import {
  loadState,
  runExclusively,
  saveCredentials,
  type TabletState,
  updateState,
} from "./storage";
import { isTokenRefused, LinkError } from "./transport";

const KEY_MAX_AGE_MS = 12 * 3_600_000;
const MAX_HELD_COUNT = 10_000;

/** Saves `credentials` only once the cluster has accepted them. */
export function signIn(credentials: Credentials): Promise<void> {
  return runExclusively(async () => {
    const state = await loadState();
    // Omitting a held package would confirm its recall.
    const held = state?.deviceId === credentials.deviceId ? listHeld(state) : [];
    const refusal = new Error(`This is not a valid token of device ${credentials.deviceId}.`);
    if (!/^[!-~]+$/.test(credentials.token)) {
      throw refusal;
    }
    const reply = await sendSync(credentials, { held, packages: "none" }).catch((failure) => {
      throw isTokenRefused(failure) ? refusal : failure;
    });
    await saveCredentials(credentials, (current) => {
      removeRecalled(current, reply);
      switchClinician(current, reply.clinicianId);
      revealUnreadVerdicts(current);
      current.noticesAfter ??= new Date(Date.parse(reply.systemTime) - RETENTION_MS).toISOString();
    });
  });
}

/** Uploads the outbox and replaces the packages. A failure keeps both. */
export function syncTablet(): Promise<void> {
  return runExclusively(async () => {
    const limit = new BatchLimit();
    let sendsSingly = false;
    for (
      let state = await loadState();
      state?.token && !state.worksOffline;
      state = await loadState()
    ) {
      const pending = listPending(state.outbox).map((entry) => entry.action);
      const batch = limit.selectBatch(sendsSingly ? pending.slice(0, 1) : pending);
      const startMs = performance.now();
      try {
        if (await exchangeBatch(state, batch.actions, batch.actions.length === pending.length)) {
          return;
        }
        limit.recordSuccess(batch, performance.now() - startMs);
      } catch (error) {
        const { code, acknowledgedThrough = 0 } = error instanceof ApiError ? error.problem : {};
        if (batch.actions.length > 1 && maySucceedIfSmaller(error)) {
          limit.recordFailure(batch);
        } else if (code === "lostSystemTime") {
          await updateState(({ outbox }) => rewindLostVerdicts(outbox, acknowledgedThrough));
        } else if (code === "sequenceGap") {
          await updateState(({ outbox }) => rewindOutbox(outbox, acknowledgedThrough));
        } else if (code !== "sequenceReused") {
          throw error;
        } else if (batch.actions.length > 1) {
          // Another installation used this device id. The batch may begin with actions that were
          // saved without a reply, so single actions are sent to find the first reused number.
          sendsSingly = true;
        } else {
          await updateState(({ outbox }) => resolveReuse(outbox, acknowledgedThrough));
          sendsSingly = (batch.actions[0]?.sequence ?? 0) < acknowledgedThrough;
        }
      }
    }
  });
}

function maySucceedIfSmaller(error: unknown): boolean {
  return (
    error instanceof LinkError || (error instanceof ApiError && [408, 413].includes(error.status))
  );
}

/** A conflict's facts outlive its member's package, and a recall must erase them too. */
function listHeld({ packages, outbox }: TabletState): Schemas["HeldPackage"][] {
  const heldIds = new Set(packages.map(({ memberId }) => memberId));
  const cited = outbox.entries.flatMap(({ action: { memberId, packageId }, result }) =>
    result?.changes?.length && memberId && packageId && !heldIds.has(memberId)
      ? { memberId, packageId }
      : [],
  );
  return [...packages, ...cited.reverse()]
    .slice(0, MAX_HELD_COUNT)
    .map(({ memberId, packageId }) => ({ memberId, packageId }));
}

function listHeldContent({ packages }: TabletState): Uint8Array[] {
  return packages.flatMap(({ signed }) => ("versions" in signed ? signed.versions : []));
}

/** Returns whether the sync is complete. */
async function exchangeBatch(
  state: TabletState,
  actions: Schemas["Action"][],
  isLastBatch: boolean,
): Promise<boolean> {
  const deviceTimeMs = Date.now();
  const reply = await sendSync(
    state,
    {
      actions,
      held: listHeld(state),
      packages: isLastBatch ? "all" : "none",
      noticesAfter: state.noticesAfter,
      lastVerdictTime: findLastVerdict(state.outbox)?.systemTime,
    },
    isLastBatch ? listHeldContent(state) : [],
  );
  if (reply.acknowledgedThrough < (actions.at(-1)?.sequence ?? state.outbox.lastSequence)) {
    await updateState(({ outbox }) => rewindOutbox(outbox, reply.acknowledgedThrough));
    return false;
  }
  // What must not be shown any more is deleted even if the rest of the reply is unusable.
  if (hasOtherClinician(state, reply)) {
    await updateState((current) => {
      recordResults(current.outbox, reply);
      removeRecalled(current, reply);
      // Whoever holds the tablet must not get the other clinician's packages without a sign-in.
      Object.assign(current, isLastBatch && { token: "", wasReassigned: true });
    });
    return isLastBatch;
  }
  if (reply.recalls.length > 0) {
    await updateState((current) => removeRecalled(current, reply));
  }
  const download = isLastBatch && {
    ...(await verifyPackages(state, reply)),
    visitsOmittedFrom: reply.visitsOmittedFrom,
    lastDownload: { systemTimeMs: Date.parse(reply.systemTime), deviceTimeMs },
  };
  // One write: verdicts beside the earlier packages would show withdrawn items as current.
  await updateState((current) => {
    recordResults(current.outbox, reply);
    revealUnreadVerdicts(current);
    recordNotices(current, reply);
    eraseMovedEvidence(current);
    for (const { outbox } of current.earlierDevices ?? []) {
      removeExpired(outbox, reply.systemTime);
    }
    Object.assign(current, download, { clinicianId: reply.clinicianId });
  });
  // A recall is confirmed by a further sync that no longer holds the package.
  return isLastBatch && reply.recalls.length === 0;
}

function recordNotices(state: TabletState, reply: SyncReply): void {
  const entries = new Map(state.outbox.entries.map((entry) => [entry.action.sequence, entry]));
  // The cluster sends only the current clinician's notices.
  const added = reply.notices.filter(
    ({ sequence, systemTime }) =>
      !state.notices.some(
        (known) => known.sequence === sequence && known.systemTime === systemTime,
      ),
  );
  // A read notice stays for as long as its decision is listed or the cluster repeats it.
  const kept = state.notices.filter(
    ({ isRead, sequence }) =>
      !isRead || entries.has(sequence) || reply.notices.some((sent) => sent.sequence === sequence),
  );
  state.notices = [...kept, ...added];
  // The reply to a replaced token omits the notices, and has no packages either.
  if (reply.notices.length > 0 || reply.bundle?.entries.length) {
    state.noticesAfter = reply.systemTime;
  }
}

async function verifyBundle(state: TabletState, { bundle }: SyncReply, keys: Schemas["Key"][]) {
  if (!bundle) {
    return { packages: [], bundleHeader: undefined };
  }
  const { header, entries } = bundle;
  const manifest = await verifyManifest(header, keys, state.deviceId);
  const packages = entries.map(async (signed) => {
    const { memberId, packageId, member } = await verifyEntry(signed, manifest);
    return { memberId, packageId, memberName: member.name || memberId, signed };
  });
  return { packages: await Promise.all(packages), bundleHeader: header };
}

/** Fetches the keys if they are old enough to hide a revocation, or may have been rotated. */
async function verifyPackages(state: TabletState, reply: SyncReply) {
  const systemTimeMs = Date.parse(reply.systemTime);
  const verifyWithKeys = async (keys: Schemas["Key"][], keysFetchedAtMs: number) => ({
    keys,
    keysFetchedAtMs,
    ...(await verifyBundle(state, reply, keys)),
  });
  const verifyWithNewKeys = async () => {
    const { keys } = await sendRequest<Schemas["KeySet"]>("/.well-known/jwks.json", null).catch(
      (cause) => {
        throw new Error("The signing keys could not be downloaded", { cause });
      },
    );
    return verifyWithKeys(keys, systemTimeMs);
  };
  return systemTimeMs - state.keysFetchedAtMs > KEY_MAX_AGE_MS
    ? verifyWithNewKeys()
    : verifyWithKeys(state.keys, state.keysFetchedAtMs).catch(verifyWithNewKeys);
}
