import { ApiError, encodePath, sendRequest } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { listPending, recordResults, resolveReuse, rewindOutbox } from "./outbox";
import { verifyPackage } from "./packages";
import { loadState, runExclusively, type TabletState, updateState } from "./storage";

const MAX_BATCH_SIZE = 200;

/** Uploads the outbox and replaces the packages. A failure keeps both. */
export function syncTablet(): Promise<void> {
  return runExclusively(async () => {
    let batchSize = MAX_BATCH_SIZE;
    for (let state = await loadState(); state && !state.worksOffline; state = await loadState()) {
      try {
        if (await exchangeBatch(state, batchSize)) {
          return;
        }
      } catch (error) {
        const { code, acknowledgedThrough } = error instanceof ApiError ? error.problem : {};
        if (
          acknowledgedThrough === undefined ||
          (code !== "sequenceGap" && code !== "sequenceReused")
        ) {
          throw error;
        }
        if (code === "sequenceGap") {
          await updateState(({ outbox }) => rewindOutbox(outbox, acknowledgedThrough));
        } else if (batchSize > 1) {
          // Another installation used this device id. The batch may begin with actions that were
          // saved without a reply, so single actions are sent to find the first reused number.
          batchSize = 1;
        } else {
          await updateState(({ outbox }) => resolveReuse(outbox, acknowledgedThrough));
          batchSize = MAX_BATCH_SIZE;
        }
      }
    }
  });
}

/** Returns whether the sync is complete. */
async function exchangeBatch(state: TabletState, batchSize: number): Promise<boolean> {
  const pending = listPending(state.outbox);
  const actions = pending.slice(0, batchSize).map((entry) => entry.action);
  const isLastBatch = actions.length === pending.length;
  const request: Schemas["SyncRequest"] = {
    actions,
    held: state.packages.map(({ memberId, packageId }) => ({ memberId, packageId })),
    packages: isLastBatch ? "all" : "none",
  };
  const deviceTimeMs = Date.now();
  const reply = await sendRequest<Schemas["SyncReply"]>(
    encodePath`/v1/devices/${state.deviceId}/sync`,
    state.token,
    request,
  );
  if (reply.acknowledgedThrough < (actions.at(-1)?.sequence ?? state.outbox.lastSequence)) {
    await updateState(({ outbox }) => rewindOutbox(outbox, reply.acknowledgedThrough));
    return false;
  }
  // Verdicts and recalls are saved even if the packages turn out to be invalid.
  await updateState((current) => {
    recordResults(current.outbox, reply);
    removeRecalled(current, reply.recalls);
  });
  if (isLastBatch) {
    await installPackages(state.deviceId, reply, deviceTimeMs);
  }
  // A recall is confirmed by a further sync that no longer holds the package.
  return isLastBatch && reply.recalls.length === 0;
}

function removeRecalled(state: TabletState, recalls: Schemas["Recall"][]): void {
  for (const { memberId, packageId } of recalls) {
    const held = state.packages.find(
      (stored) => stored.memberId === memberId && stored.packageId === packageId,
    );
    if (held) {
      state.packages = state.packages.filter((stored) => stored !== held);
      state.recalls.push({ packageId, memberName: held.memberName });
    }
  }
}

/** Replaces every package, or none if one of them is invalid. */
async function installPackages(
  deviceId: string,
  reply: Schemas["SyncReply"],
  deviceTimeMs: number,
) {
  const { keys } = await sendRequest<Schemas["KeySet"]>("/.well-known/jwks.json", null);
  const packages = await Promise.all(
    reply.packages.map(async (signed) => {
      const { memberId, packageId, member } = await verifyPackage(signed, keys, deviceId);
      return { memberId, packageId, memberName: member.name || memberId, signed };
    }),
  );
  await updateState((state) => {
    state.keys = keys;
    state.packages = packages;
    state.lastDownload = { systemTimeMs: Date.parse(reply.systemTime), deviceTimeMs };
  });
}
