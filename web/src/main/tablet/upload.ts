import { ApiError } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { BatchLimit } from "./batches";
import {
  findLastVerdict,
  isPlaceholder,
  isSealed,
  listPending,
  type Outbox,
  type OutboxEntry,
  recordResults,
  resolveReuse,
  rewindLostVerdicts,
  rewindOutbox,
} from "./outbox";
import { type Credentials, postJson, RESULTS_NOT_READY } from "./protocol";
import { getOutbox, isActive, type TabletState } from "./state";
import { loadState, updateState } from "./storage";
import { LinkError } from "./transport";

/** The pending entries of one request. They are all relayed, or none is. */
export interface Upload {
  state: TabletState;
  credentials: Credentials;
  outbox: Outbox;
  entries: OutboxEntry[];
  isLast: boolean;
}

/** Returns the credentials under which `state` may send requests. */
export function findCredentials({ session }: TabletState): Credentials | undefined {
  if (session.status === "active") {
    return session.worksOffline ? undefined : session;
  }
  return session.status === "revoked" && session.uploadToken && session.deviceId
    ? { deviceId: session.deviceId, token: session.uploadToken }
    : undefined;
}

/**
 * Sends the pending actions of `deviceId`, and those that a restore has lost. Sealed ones and those
 * of an earlier device id are relayed. `sendPlain` sends the others, and returns whether it is done.
 */
export async function drainOutbox(
  deviceId: string,
  sendPlain: (upload: Upload) => Promise<boolean>,
): Promise<void> {
  const limit = new BatchLimit();
  let sendsSingly = false;
  for (let isDone = false; !isDone;) {
    const state = await loadState();
    const credentials = findCredentials(state);
    if (!credentials) {
      return;
    }
    const outbox = getOutbox(state, deviceId);
    const pending = listPending(outbox);
    const isEarlierDevice = deviceId !== credentials.deviceId;
    const isRelayed = isEarlierDevice || pending.slice(0, 1).some(isSealed);
    // What an earlier release left proves no author, and can be sent only under its own device id.
    const endIndex = pending.findIndex((entry) =>
      isEarlierDevice
        ? !entry.sealedAction?.provesAuthor && !isPlaceholder(entry)
        : isSealed(entry) !== isRelayed,
    );
    const sendable = endIndex < 0 ? pending : pending.slice(0, endIndex);
    const batch = limit.selectBatch(sendsSingly ? sendable.slice(0, 1) : sendable);
    const { entries } = batch;
    const upload = {
      state,
      credentials,
      outbox,
      entries,
      isLast: entries.length === pending.length,
    };
    const startMs = performance.now();
    try {
      isDone = isRelayed
        ? endIndex === 0 || ((await relayEntries(upload)) && isEarlierDevice)
        : await sendPlain(upload);
      limit.recordSuccess(batch, performance.now() - startMs);
    } catch (error) {
      const { code, acknowledgedThrough = 0 } = error instanceof ApiError ? error.problem : {};
      if (entries.length > 1 && maySucceedIfSmaller(error)) {
        limit.recordFailure(batch);
      } else if (code === "lostSystemTime") {
        await repairOutbox(upload, rewindLostVerdicts, acknowledgedThrough);
      } else if (code === "sequenceGap") {
        await repairOutbox(upload, rewindOutbox, acknowledgedThrough);
      } else if (code !== "sequenceReused") {
        throw error;
      } else if (entries.length > 1) {
        // Another installation used this device id. The batch may begin with actions that were
        // saved without a reply, so single actions are sent to find the first reused number.
        sendsSingly = true;
      } else {
        await updateState((current) =>
          resolveReuse(getOutbox(current, deviceId), acknowledgedThrough),
        );
        sendsSingly = (entries[0]?.action.sequence ?? 0) < acknowledgedThrough;
      }
    }
  }
}

export function maySucceedIfSmaller(error: unknown): boolean {
  return (
    error instanceof LinkError || (error instanceof ApiError && [408, 413].includes(error.status))
  );
}

function repairOutbox(
  { state, outbox: { deviceId } }: Upload,
  repair: typeof rewindOutbox,
  acknowledgedThrough: number,
): Promise<void> {
  const clinicianId =
    isActive(state) && state.session.deviceId === deviceId ? state.session.clinicianId : "";
  return updateState((current) =>
    repair(getOutbox(current, deviceId), acknowledgedThrough, clinicianId),
  );
}

/** Returns whether the cluster's cursor shows a restore, after making the lost actions pending. */
export async function rewindIfBehind(
  upload: Upload,
  acknowledgedThrough: number,
): Promise<boolean> {
  const isBehind =
    acknowledgedThrough < (upload.entries.at(-1)?.action.sequence ?? upload.outbox.lastSequence);
  if (isBehind) {
    await repairOutbox(upload, rewindOutbox, acknowledgedThrough);
  }
  return isBehind;
}

export function toSealedAction({
  action: { sequence, wasConflict },
  clinicianId,
  sealedAction,
}: OutboxEntry): Schemas["SealedAction"] {
  return {
    sequence,
    wasConflict,
    clinicianId: sealedAction?.provesAuthor ? clinicianId : undefined,
    sealed: sealedAction?.ciphertext,
  };
}

/** Returns whether the outbox has nothing more to send. */
async function relayEntries(upload: Upload): Promise<boolean> {
  const { credentials, outbox, entries } = upload;
  const reply = await postJson<Schemas["RelayReply"]>(credentials, "relay", {
    originDeviceId: outbox.deviceId,
    relayGrant: outbox.relayGrant,
    lastVerdictTime: findLastVerdict(outbox)?.systemTime,
    actions: entries.map(toSealedAction),
  });
  if (await rewindIfBehind(upload, reply.acknowledgedThrough)) {
    return false;
  }
  if (reply.results.length < entries.length) {
    throw new Error(RESULTS_NOT_READY);
  }
  if (entries.length > 0) {
    await updateState((state) => {
      const current = getOutbox(state, outbox.deviceId);
      for (const entry of listPending(current)) {
        entry.isUndelivered = reply.undecryptable.includes(entry.action.sequence);
      }
      recordResults(current, reply);
    });
  }
  return upload.isLast;
}
