import { ApiError } from "../shared/http";
import { createOffer, receiveDownload } from "./downloads";
import { recordExpiry } from "./expiry";
import { reportErasures, syncWithoutToken } from "./lockedSync";
import { recordNotices } from "./notices";
import { findLastVerdict, isSealed, listPending, recordResults, removeExpired } from "./outbox";
import { fetchStorageKey, isPartial, openSync, sendSync } from "./protocol";
import { applyRecalls, isDeletedBy, listCited } from "./recalls";
import { type ActiveSession, type ActiveState, getOutbox, isActive } from "./state";
import { loadState, runExclusively, updateSession, updateState } from "./storage";
import { summarizePackages } from "./storedPackages";
import { closeSession, renewSession } from "./transitions";
import { isTokenRefused, LinkError } from "./transport";
import { drainOutbox, findCredentials, rewindIfBehind, type Upload } from "./upload";

import { convertAccessResult, type IncrementalRequest, type Wire } from "./wire";

/** An unscheduled access that a sync carries until it has its result. */
interface PendingAccess {
  request: Required<IncrementalRequest>["incremental"]["access"];
  result?: Wire.IncrementalReply_AccessResult;
}

const MAX_READ_COUNT = 500;
const NOTICE_PAGE_SIZE = 500;
/** The cursor that asks for every unread notice. */
const FIRST_TIME = "1970-01-01T00:00:00Z";

/** Syncs with an unscheduled access in the same request, and returns its result. */
export async function syncWithAccess(request: PendingAccess["request"]) {
  const access: PendingAccess = { request };
  await syncTablet(access);
  if (!access.result) {
    throw new Error("This tablet is no longer signed in");
  }
  const result = convertAccessResult(access.result);
  if (result.status) {
    throw new ApiError(result.status, result, 0);
  }
  return result;
}

/** Uploads every outbox, and renews or replaces the packages. A failure keeps what has arrived, unless the token has ended. */
export function syncTablet(access?: PendingAccess): Promise<void> {
  return runExclusively(async () => {
    const state = await loadState();
    const deviceId = findCredentials(state)?.deviceId;
    if (deviceId === undefined) {
      return syncWithoutToken(state);
    }
    try {
      // A new admin token ends the grant that relaying this device's sealed actions needs.
      const hasSealedActions = listPending(getOutbox(state, deviceId)).some(isSealed);
      if (isActive(state) && (!state.session.keys || hasSealedActions)) {
        await refreshStorageKey(state.session);
      }
      // Earlier decisions go first, but their failure must not keep this clinician from syncing.
      const earlierIds = state.outboxes
        .filter((outbox) => outbox.relayGrant && outbox.deviceId !== deviceId)
        .map((outbox) => outbox.deviceId);
      const relayFailure = await relayOutboxes(earlierIds);
      await drainOutbox(deviceId, (upload) => sendPlainActions(upload, access));
      await reportErasures();
      if (relayFailure) {
        throw relayFailure;
      }
    } catch (failure) {
      if (!isTokenRefused(failure)) {
        throw failure;
      }
      await updateState((current) => {
        const { session } = current;
        if (session.status !== "signedOut" && session.status !== "storageLost") {
          const wasReassigned = session.status === "revoked" && session.wasReassigned;
          closeSession(current, { status: "revoked", deviceId, wasReassigned });
        }
      });
      await syncWithoutToken(await loadState());
    }
  });
}

async function refreshStorageKey(session: ActiveSession): Promise<void> {
  // A reassigned device's earlier token gets no key, but can still upload.
  const key = await fetchStorageKey(session).catch((failure) =>
    isTokenRefused(failure) ? null : Promise.reject(failure),
  );
  if (key && [key.clinicianId, ""].includes(session.clinicianId)) {
    await updateSession(session, (state) => renewSession(state, session.token, key));
  }
}

/** Returns the first failure that a retry may cure. */
async function relayOutboxes(deviceIds: string[]): Promise<unknown> {
  let firstFailure: unknown;
  for (const deviceId of deviceIds) {
    try {
      await drainOutbox(deviceId, sendPlainActions);
    } catch (failure) {
      if (failure instanceof LinkError) {
        return failure;
      }
      // An outbox whose device the cluster does not know waits for an administrator.
      const code = failure instanceof ApiError && failure.problem.code;
      firstFailure ??= code === "notFound" || code === "forbidden" ? undefined : failure;
    }
  }
  return firstFailure;
}

function sendPlainActions(upload: Upload, access?: PendingAccess): Promise<boolean> {
  return isActive(upload.state)
    ? exchangeBatch(upload.state, upload, access)
    : uploadAfterReassignment(upload);
}

function createUploadRequest({ entries, outbox }: Upload) {
  return {
    actions: entries.map(({ action }) => action),
    authorId: entries.every(({ clinicianId }) => clinicianId === entries[0]?.clinicianId)
      ? entries[0]?.clinicianId
      : undefined,
    lastVerdictTime: findLastVerdict(outbox)?.systemTime,
  };
}

async function uploadAfterReassignment(upload: Upload): Promise<boolean> {
  const { deviceId } = upload.credentials;
  if (upload.entries.length === 0) {
    await updateState((state) =>
      closeSession(state, { status: "revoked", deviceId, wasReassigned: true }),
    );
    return true;
  }
  const reply = await sendSync(upload.credentials, {
    ...createUploadRequest(upload),
    packages: "none",
  });
  await updateState((state) => recordResults(getOutbox(state, deviceId), reply));
  return false;
}

/** Returns whether the sync is complete. */
async function exchangeBatch(
  state: ActiveState,
  upload: Upload,
  access?: PendingAccess,
): Promise<boolean> {
  const { session } = state;
  const { deviceId, token } = session;
  const { isLast } = upload;
  const deviceTimeMs = Date.now();
  const offer = await createOffer(session);
  const { held } = offer;
  const readNotices = isLast ? session.data.unsentReads.slice(0, MAX_READ_COUNT) : [];
  const sync = await openSync(
    session,
    {
      ...createUploadRequest(upload),
      held,
      cited: listCited(state),
      packages: isLast ? "all" : "none",
      chart: true,
      clinicianNotices: true,
      noticesAfter: session.data.noticesAfter ?? FIRST_TIME,
      incremental: {
        keySetTag: offer.keySetTag,
        readNotices,
        access: isLast && !access?.result ? access?.request : undefined,
      },
    },
    isLast ? offer.chartDigests : [],
  );
  const { head, reply } = sync;
  if (access) {
    access.result ??= head.access;
  }

  // What must not be shown any more is deleted even if the rest of the reply is unusable.
  if (reply.tokenReplaced || reply.clinicianId !== session.clinicianId) {
    await updateSession(session, (current) =>
      closeSession(current, {
        status: "revoked",
        deviceId,
        wasReassigned: true,
        uploadToken: token,
      }),
    );
    // This confirms the deletion. If it fails, the next clinician's syncs do.
    await sendSync(session, { packages: "none", noticesAfter: reply.systemTime }).catch(() => {});
    return false;
  }
  if (reply.recalls.length > 0) {
    await updateSession(session, (current) => applyRecalls(current, reply.recalls));
  }
  if (!isPartial(reply) && (await rewindIfBehind(upload, reply.acknowledgedThrough))) {
    return false;
  }
  const recordReply = (current: ActiveState) => {
    current.session.data.unsentReads.splice(0, readNotices.length);
    recordResults(getOutbox(current, deviceId), reply);
    recordExpiry(getOutbox(current, deviceId), reply);
    recordNotices(current.session.data, reply);
    applyRecalls(current, reply.recalls);

    for (const outbox of current.outboxes) {
      removeExpired(outbox, reply.systemTime);
    }
    current.outboxes = current.outboxes.filter(
      (outbox) =>
        outbox.deviceId === deviceId || outbox.entries.length > 0 || outbox.hasUnreportedErasure,
    );
  };
  if (!isLast) {
    await updateSession(session, recordReply);
    return false;
  }
  let missingCount: number | undefined;
  try {
    for await (const applyStep of receiveDownload(session, sync, offer, deviceTimeMs)) {
      await updateSession(session, (current) => {
        // One write: beside packages that are not flagged as outdated, verdicts would show withdrawn items as current.
        if (!isPartial(reply) && current.session.download?.systemTime !== reply.systemTime) {
          recordReply(current);
        }
        current.session.download = applyStep(current.session.download);
        missingCount = current.session.download.missingCount;
      });
    }
  } catch (failure) {
    // A download that has progressed is resumed at once.
    if (failure instanceof LinkError && (missingCount ?? head.packageCount) < head.packageCount) {
      return false;
    }
    throw failure;
  }
  if (isPartial(reply)) {
    throw new Error("Part of the service is down. The other members' packages are current");
  }
  // A recall is confirmed by a further sync that no longer holds the package.
  const summaries = summarizePackages(session.download);
  return (
    session.data.unsentReads.length <= MAX_READ_COUNT &&
    reply.notices.length < NOTICE_PAGE_SIZE &&
    !reply.recalls.some((recall) => summaries.some((item) => isDeletedBy(recall, item)))
  );
}
