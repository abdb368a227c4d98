import { ApiError } from "../shared/http";
import { verifyDownload } from "./downloads";
import { syncWithoutToken } from "./lockedSync";
import { recordNotices } from "./notices";
import { findLastVerdict, isSealed, listPending, recordResults, removeExpired } from "./outbox";
import { fetchStorageKey, postJson, sendSync } from "./protocol";
import { applyRecalls, isDeletedBy, listCited, listHeld } from "./recalls";
import { type ActiveSession, type ActiveState, getOutbox, isActive } from "./state";
import { loadState, runExclusively, updateSession, updateState } from "./storage";
import { closeSession, renewSession } from "./transitions";
import { isTokenRefused, LinkError } from "./transport";
import { drainOutbox, findCredentials, rewindIfBehind, type Upload } from "./upload";

const MAX_READ_COUNT = 500;
const NOTICE_PAGE_SIZE = 500;
/** The cursor that asks for every unread notice. */
const FIRST_TIME = "1970-01-01T00:00:00Z";

/** Uploads every outbox and replaces the packages. A failure keeps both, unless the token has ended. */
export function syncTablet(): Promise<void> {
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
      await drainOutbox(deviceId, sendPlainActions);
      await sendReadMarks();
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

async function sendReadMarks(): Promise<void> {
  const state = await loadState();
  if (!isActive(state) || state.session.worksOffline) {
    return;
  }
  const { session } = state;
  while (session.data.unsentReads.length > 0) {
    const notices = session.data.unsentReads.splice(0, MAX_READ_COUNT);
    await postJson(session, "read-notices", { notices });
    await updateSession(session, (current) =>
      current.session.data.unsentReads.splice(0, notices.length),
    );
  }
}

function sendPlainActions(upload: Upload): Promise<boolean> {
  return isActive(upload.state)
    ? exchangeBatch(upload.state, upload)
    : uploadAfterReassignment(upload);
}

function createUploadRequest({ entries, outbox }: Upload) {
  return {
    actions: entries.map(({ action }) => action),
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
async function exchangeBatch(state: ActiveState, upload: Upload): Promise<boolean> {
  const { session } = state;
  const { deviceId, token } = session;
  const { isLast } = upload;
  const deviceTimeMs = Date.now();
  const held = listHeld(session);
  const reply = await sendSync(
    session,
    {
      ...createUploadRequest(upload),
      held,
      cited: listCited(state),
      packages: isLast ? "all" : "none",
      clinicianNotices: true,
      chart: true,
      noticesAfter: session.data.noticesAfter ?? FIRST_TIME,
    },
    isLast
      ? session.download?.packages.flatMap(({ signed }) =>
          "versions" in signed ? signed.versions : [],
        )
      : [],
  );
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
  if (await rewindIfBehind(upload, reply.acknowledgedThrough)) {
    return false;
  }
  const download = isLast && (await verifyDownload(session, reply, deviceTimeMs));
  // One write: verdicts beside the earlier packages would show withdrawn items as current.
  await updateSession(session, (current) => {
    recordResults(getOutbox(current, deviceId), reply);
    recordNotices(current.session.data, reply);
    applyRecalls(current, reply.recalls);
    current.session.download = download || current.session.download;
    for (const outbox of current.outboxes) {
      removeExpired(outbox, reply.systemTime);
    }
    current.outboxes = current.outboxes.filter(
      (outbox) => outbox.deviceId === deviceId || outbox.entries.length > 0,
    );
  });
  // A recall is confirmed by a further sync that no longer holds the package.
  return (
    isLast &&
    reply.notices.length < NOTICE_PAGE_SIZE &&
    !reply.recalls.some((recall) => held.some((item) => isDeletedBy(recall, item)))
  );
}
