// What a tablet sends while it has no token: when it is locked, or its token has expired.
import { ApiError, sendRequest } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { BatchLimit } from "./batches";
import { findLastVerdict, listUnsent, type Outbox } from "./outbox";
import { getOutbox, type TabletState } from "./state";
import { updateState } from "./storage";
import { closeSession } from "./transitions";
import { isTokenRefused, postBytes } from "./transport";
import { toSealedAction } from "./upload";

const JSON_HEADERS = { "Content-Type": "application/json", Accept: "application/json" };

export async function syncWithoutToken({
  session,
  outboxes,
  sealingKey,
}: TabletState): Promise<void> {
  if ("worksOffline" in session && session.worksOffline) {
    return;
  }
  if (!sealingKey && outboxes.length > 0) {
    // Storing the key seals the actions that an earlier release left.
    const reply = await sendRequest<Schemas["SealingKey"]>("/v1/sealing-key", null);
    await updateState((state) => Object.assign(state, reply));
  }
  const outbox = outboxes.find(({ deviceId }) => deviceId === session.deviceId);
  // A locked tablet also asks without actions, so that a revocation erases it.
  if (outbox?.uploadGrant && (session.status === "locked" || listUnsent(outbox).length > 0)) {
    await uploadSealedActions(outbox).catch((failure) => handleFailure(outbox.deviceId, failure));
  }
}

/** The actions stay pending, so that their author gets the verdicts together with new packages. */
async function uploadSealedActions(outbox: Outbox): Promise<void> {
  const unsent = listUnsent(outbox);
  do {
    const { entries } = new BatchLimit().selectBatch(unsent);
    const request = {
      uploadGrant: outbox.uploadGrant,
      lastVerdictTime: findLastVerdict(outbox)?.systemTime,
      actions: unsent.splice(0, entries.length).map(toSealedAction),
    };
    await postBytes(
      "/v1/sealed-actions",
      JSON_HEADERS,
      new TextEncoder().encode(JSON.stringify(request)),
    );
    if (entries.length > 0) {
      await updateState((state) => {
        getOutbox(state, outbox.deviceId).lastUploaded = request.actions.at(-1)?.sealed;
      });
    }
  } while (unsent.length > 0);
}

async function handleFailure(deviceId: string, failure: unknown): Promise<void> {
  if (isTokenRefused(failure)) {
    await updateState((state) => {
      Object.assign(getOutbox(state, deviceId), {
        uploadGrant: undefined,
        lastUploaded: undefined,
      });
      if (state.session.status === "locked") {
        closeSession(state, { status: "revoked", deviceId, wasReassigned: false });
      }
    });
  } else if (!(failure instanceof ApiError && [403, 409, 410].includes(failure.status))) {
    // Those statuses need a repair of the outbox, which the next session makes.
    throw failure;
  }
}
