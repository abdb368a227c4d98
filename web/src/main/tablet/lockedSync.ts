// What a tablet does while it has no token: when it is locked, or its access has ended. It uploads
// sealed actions, and learns of a restore, of the end of its access and of recalls.
import { ApiError, sendRequest } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { BatchLimit } from "./batches";
import { recordExpiry } from "./expiry";
import {
  findLastVerdict,
  isPlaceholder,
  listUnsent,
  type Outbox,
  type OutboxEntry,
  resolveReuse,
  rewindLostTimes,
  rewindLostVerdicts,
  rewindOutbox,
} from "./outbox";
import { RESULTS_NOT_READY } from "./protocol";
import { recordRecalls } from "./recalls";
import { getOutbox, type TabletState } from "./state";
import { loadState, updateState } from "./storage";
import { closeSession } from "./transitions";
import { isTokenRefused, postBytes } from "./transport";
import { maySucceedIfSmaller, toSealedAction } from "./upload";

const JSON_HEADERS = { "Content-Type": "application/json", Accept: "application/json" };

export async function syncWithoutToken({
  session,
  outboxes,
  sealingKey,
}: TabletState): Promise<void> {
  if (session.status === "active") {
    return;
  }
  if (!sealingKey && outboxes.length > 0) {
    // Storing the key seals the actions that an earlier release left.
    const reply = await fetchPublicState();
    await updateState((state) => Object.assign(state, { sealingKey: reply.sealingKey }));
  }
  // The session's own device id goes first, because its reply may end the session.
  const isOwn = ({ deviceId }: Outbox) => deviceId === session.deviceId;
  for (const { deviceId } of [...outboxes.filter(isOwn), ...outboxes.filter((o) => !isOwn(o))]) {
    await drainWithGrant(deviceId);
  }
  await countLostActions();
  await reportErasures();
}

function fetchPublicState(): Promise<Schemas["SealingKeyReply"]> {
  return sendRequest("/v1/sealing-key", null);
}

/** A restore can end the grants too. The actions that it lost then wait for the next sign-in. */
async function countLostActions(): Promise<void> {
  const listUnchecked = (state: TabletState) =>
    state.outboxes.filter((outbox) => outbox.entries.length > 0 && !findGrant(state, outbox));
  if (listUnchecked(await loadState()).length === 0) {
    return;
  }
  const { lostIntervals = [] } = await fetchPublicState();
  const isLost = (systemTime = "") =>
    lostIntervals.some(({ after, before }) => after < systemTime && systemTime < before);
  if (lostIntervals.length > 0) {
    await updateState((state) => {
      for (const outbox of listUnchecked(state)) {
        rewindLostTimes(outbox, isLost);
      }
    });
  }
}

/** Returns the alerts of ended sessions to the worklist, which would count them as delivered. */
export async function reportErasures(): Promise<void> {
  for (const { deviceId, uploadGrant, hasUnreportedErasure } of (await loadState()).outboxes) {
    if (hasUnreportedErasure) {
      if (uploadGrant) {
        await postUpload({ uploadGrant, actions: [], packagesErased: true }).catch(
          (failure) => isTokenRefused(failure) || Promise.reject(failure),
        );
      }
      await updateState((state) => {
        getOutbox(state, deviceId).hasUnreportedErasure = false;
      });
    }
  }
}

function findGrant({ session, outboxes }: TabletState, outbox: Outbox) {
  // As a token does, the grant of a locked session relays for a revoked earlier device id.
  const carrier = outbox.uploadGrant
    ? outbox
    : outboxes.find(({ deviceId }) => session.status === "locked" && deviceId === session.deviceId);
  const relay = { originDeviceId: outbox.deviceId, relayGrant: outbox.relayGrant };
  return carrier?.uploadGrant && (carrier === outbox || outbox.relayGrant)
    ? {
        carrierId: carrier.deviceId,
        fields: { uploadGrant: carrier.uploadGrant, ...(carrier !== outbox && relay) },
      }
    : undefined;
}

/** Lists the unsent entries before the first one that only a session can send. */
export function listUploadable({ session }: TabletState, outbox: Outbox): OutboxEntry[] {
  const unsent = "worksOffline" in session && session.worksOffline ? [] : listUnsent(outbox);
  const endIndex = unsent.findIndex(
    (entry) => !entry.sealedAction?.provesAuthor && !isPlaceholder(entry),
  );
  const sendable = endIndex < 0 ? unsent : unsent.slice(0, endIndex);
  return sendable.slice(0, 1 + sendable.findLastIndex((entry) => !isPlaceholder(entry)));
}

/** Returns who is told of the actions of `deviceId` that a restore has lost for good. */
function findOwner({ session }: TabletState, deviceId: string): string {
  return "clinicianId" in session && session.deviceId === deviceId ? session.clinicianId : "";
}

/** The actions stay pending, so that their author gets the verdicts together with new packages. */
async function drainWithGrant(deviceId: string): Promise<void> {
  const limit = new BatchLimit();
  let sendsSingly = false;
  // The first request has no actions, so that no refused action can hide the state of the session.
  for (let isChecked = false; ;) {
    const state = await loadState();
    const outbox = getOutbox(state, deviceId);
    const grant = findGrant(state, outbox);
    const uploadable: OutboxEntry[] = isChecked ? listUploadable(state, outbox) : [];
    const batch = limit.selectBatch(sendsSingly ? uploadable.slice(0, 1) : uploadable);
    const { entries } = batch;
    const { session } = state;
    const isLocked = session.status === "locked" && session.deviceId === deviceId;
    if (
      !grant ||
      (entries.length === 0 && (isChecked || !(hasSession(state, deviceId) || outbox.entries[0])))
    ) {
      return;
    }
    const updateOutbox = (mutate: (current: Outbox) => void) =>
      updateState((current) => mutate(getOutbox(current, deviceId)));
    const clinicianId = findOwner(state, deviceId);
    const startMs = performance.now();
    try {
      const reply = await postUpload({
        ...grant.fields,
        lastVerdictTime: findUploadTime(outbox) ?? findLastVerdict(outbox)?.systemTime,
        actions: entries.map(toSealedAction),
        sealedPackages: isLocked && !isChecked ? session.sealedPackages : undefined,
      });
      limit.recordSuccess(batch, performance.now() - startMs);
      isChecked = true;
      await recordReply(outbox, entries, reply);
    } catch (failure) {
      const { code, acknowledgedThrough = 0 } = failure instanceof ApiError ? failure.problem : {};
      if (isTokenRefused(failure)) {
        await updateState((current) => {
          getOutbox(current, grant.carrierId).uploadGrant = undefined;
          endSession(current, grant.carrierId, false);
        });
      } else if (entries.length > 1 && maySucceedIfSmaller(failure)) {
        limit.recordFailure(batch);
      } else if (code === "lostSystemTime" && findUploadTime(outbox)) {
        // The next request shows whether earlier verdicts are lost too.
        await updateOutbox((current) => Object.assign(current, { lastUploaded: undefined }));
      } else if (code === "lostSystemTime") {
        await updateOutbox((current) =>
          rewindLostVerdicts(current, acknowledgedThrough, clinicianId),
        );
      } else if (code === "sequenceGap") {
        await updateOutbox((current) => rewindOutbox(current, acknowledgedThrough, clinicianId));
      } else if (code === "sequenceReused" && entries.length > 1) {
        sendsSingly = true;
      } else if (code === "sequenceReused") {
        await updateOutbox((current) =>
          resolveReuse(current, acknowledgedThrough, listUnsent(current)),
        );
        sendsSingly = (entries[0]?.action.sequence ?? 0) < acknowledgedThrough;
      } else if (code === "forbidden" || code === "notFound") {
        // Only a session can send these actions, which stay counted as unsent.
        return;
      } else {
        throw failure;
      }
    }
  }
}

function findUploadTime({ entries, lastUploaded, lastUploadTime }: Outbox): string | undefined {
  const last = entries.find(({ sealedAction }) => sealedAction?.ciphertext === lastUploaded);
  return lastUploaded && last && !last.result ? lastUploadTime : undefined;
}

async function postUpload(request: Schemas["SealedUpload"]): Promise<Schemas["SealedUploadReply"]> {
  const encoded = new TextEncoder().encode(JSON.stringify(request));
  const { body } = await postBytes("/v1/sealed-actions", JSON_HEADERS, encoded);
  return JSON.parse(new TextDecoder().decode(body));
}

async function recordReply(
  outbox: Outbox,
  entries: OutboxEntry[],
  reply: Schemas["SealedUploadReply"],
): Promise<void> {
  const { systemTime, acknowledgedThrough, accessEnded, recalls, tokenExpiresAt } = reply;
  const last = entries.at(-1);
  if (last && acknowledgedThrough < last.action.sequence) {
    throw new Error(RESULTS_NOT_READY);
  }
  const firstUnsent = listUnsent(outbox)[0]?.action.sequence ?? outbox.lastSequence + 1;
  const isBehind = !last && acknowledgedThrough < firstUnsent - 1;
  const hasExpiry = !!tokenExpiresAt || outbox.accessDeadlineMs !== undefined;
  if (last || isBehind || accessEnded || hasExpiry || recalls.length > 0) {
    await updateState((state) => {
      const current = getOutbox(state, outbox.deviceId);
      if (last) {
        current.lastUploaded = last.sealedAction?.ciphertext;
        current.lastUploadTime = systemTime;
      } else if (isBehind) {
        rewindOutbox(current, acknowledgedThrough, findOwner(state, outbox.deviceId));
      }
      recordRecalls(state, recalls);
      recordExpiry(current, reply);
      if (accessEnded) {
        endSession(state, outbox.deviceId, accessEnded === "reassigned");
      }
    });
  }
}

/** The tab may have been unlocked since the sync was requested. */
function hasSession({ session }: TabletState, deviceId: string): boolean {
  return session.deviceId === deviceId && ["locked", "active"].includes(session.status);
}

function endSession(state: TabletState, deviceId: string, wasReassigned: boolean): void {
  if (hasSession(state, deviceId)) {
    closeSession(state, { status: "revoked", deviceId, wasReassigned });
  }
}
