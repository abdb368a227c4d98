import type { Schemas } from "../shared/schemas";
import type { Sealed } from "../shared/sealing";

/** What a clinician saw of a decision, which outlives its package. */
interface Details {
  memberName: string;
  summary: string;
  result?: Schemas["Result"];
}

export interface OutboxEntry extends Details {
  deviceId: string;
  /** Who decided; empty if unknown. */
  clinicianId: string;
  /** While the entry is sealed, it has only `sequence` and `wasConflict`, which a restore changes. */
  action: Schemas["Action"];
  /** The drafts that it saved, so that no other tab saves them again. */
  draftIds?: string[];
  /** Whether the clinician has confirmed reading a conflict or a rejection. */
  isRead?: boolean;
  /** Whether a later package has shown that this finding no longer awaits review. */
  hasReviewEnded?: boolean;
  /** The action's other fields under the cluster's public key, for an upload without its author. */
  sealedAction?: { ciphertext: string; sealingKey: string; provesAuthor: boolean };
  /** The whole entry under its author's data key. Present while the entry is sealed. */
  sealedDetails?: Sealed<OutboxEntry>;
  /** A cluster with another key, as after a restore, has saved a placeholder instead of it. */
  isUndelivered?: boolean;
}

/** A device's actions in sequence order: pending ones, and decided ones kept for a restore. */
export interface Outbox {
  deviceId: string;
  /** Lets any device token upload the sealed actions. */
  relayGrant?: string;
  /** Uploads them without a token, until the device is revoked. */
  uploadGrant?: string;
  /** The ciphertext of the last action that `uploadGrant` has uploaded. */
  lastUploaded?: string;
  /** The system time of that upload, by which the cluster detects that a restore has lost it. */
  lastUploadTime?: string;
  /** Whether the cluster has yet to learn that a session of this device id has erased its packages. */
  hasUnreportedErasure?: boolean;
  /** The device's time at which the token expires. Zero once it has, whatever the clock says. */
  accessDeadlineMs?: number;
  lastSequence: number;
  entries: OutboxEntry[];
}

export const RETENTION_MS = 30 * 86_400_000;

export function listPending(outbox: Outbox): OutboxEntry[] {
  return outbox.entries.filter((entry) => !entry.result);
}

/** Appends `entry` under the next sequence number. */
export function appendEntry(
  outbox: Outbox,
  entry: Omit<OutboxEntry, "action"> & { action: Omit<Schemas["Action"], "sequence"> },
): void {
  outbox.lastSequence += 1;
  outbox.entries.push({ ...entry, action: { ...entry.action, sequence: outbox.lastSequence } });
}

/** A sealed entry's conflict needs no copy here: the cluster repeats it as a notice. */
function isUnreadVerdict({ result, isRead, memberName }: OutboxEntry): boolean {
  return !!result && result.outcome !== "applied" && !isRead && !!memberName;
}

/** Returns `result` without the facts and the replacing advice. */
export function removeExplanation(result: Schemas["Result"]): Schemas["Result"] {
  const { sequence, outcome, reason, detail, replacement, systemTime } = result;
  return {
    sequence,
    outcome,
    reason,
    detail,
    systemTime,
    replacement: replacement && { version: replacement.version },
  };
}

export function describeLostAction(sequence: number): Details {
  return { memberName: "Unknown member", summary: `Action ${sequence}` };
}

/** Retention follows system time, so that a wrong device clock cannot discard actions. */
export function removeExpired(outbox: Outbox, systemTime: string): void {
  const horizon = Date.parse(systemTime) - RETENTION_MS;
  outbox.entries = outbox.entries.filter(
    (entry) =>
      !entry.result ||
      entry.isUndelivered ||
      isUnreadVerdict(entry) ||
      Date.parse(entry.result.systemTime) >= horizon,
  );
}

export function recordResults(
  outbox: Outbox,
  reply: Pick<Schemas["SyncReply"], "systemTime" | "acknowledgedThrough" | "results">,
): void {
  const results = new Map(reply.results.map((result) => [result.sequence, result]));
  for (const entry of listPending(outbox)) {
    entry.result = results.get(entry.action.sequence);
  }
  removeExpired(outbox, reply.systemTime);
  if (listPending(outbox).length === 0) {
    // A reinstalled device continues after the cluster's cursor.
    outbox.lastSequence = Math.max(outbox.lastSequence, reply.acknowledgedThrough);
  }
}

/**
 * Makes every action after `acknowledgedThrough` pending, because a cluster restored from a backup
 * no longer has them. An action that is not retained becomes a placeholder, which the cluster
 * rejects and `clinicianId` is told of; otherwise the gap would block the outbox for ever.
 */
export function rewindOutbox(
  outbox: Outbox,
  acknowledgedThrough: number,
  clinicianId: string,
): void {
  outbox.lastUploaded = undefined;
  const retained = new Map(outbox.entries.map((entry) => [entry.action.sequence, entry]));
  outbox.entries = outbox.entries.filter(({ action }) => action.sequence <= acknowledgedThrough);
  for (let sequence = acknowledgedThrough + 1; sequence <= outbox.lastSequence; sequence++) {
    const entry: OutboxEntry = retained.get(sequence) ?? {
      action: { sequence, note: "lost in a restore and no longer retained by the device" },
      deviceId: outbox.deviceId,
      clinicianId,
      ...describeLostAction(sequence),
    };
    const action =
      entry.result?.outcome === "conflict" ? { ...entry.action, wasConflict: true } : entry.action;
    outbox.entries.push({
      ...entry,
      action,
      result: undefined,
      isRead: false,
      hasReviewEnded: false,
      isUndelivered: false,
    });
  }
}

export function findLastVerdict(outbox: Outbox): Schemas["Result"] | undefined {
  return outbox.entries.flatMap(({ result }) => result ?? []).at(-1);
}

/** The last verdict is lost even if the backup has its sequence, so each call makes progress. */
export function rewindLostVerdicts(
  outbox: Outbox,
  backupCursor: number,
  clinicianId: string,
): void {
  const lostSequence = findLastVerdict(outbox)?.sequence ?? Infinity;
  rewindOutbox(outbox, Math.min(backupCursor, lostSequence - 1), clinicianId);
}

/** Makes every action unsent whose verdict or upload has a system time that `isLost`. */
export function rewindLostTimes(outbox: Outbox, isLost: (systemTime?: string) => boolean): void {
  const firstLost = outbox.entries.find(({ result }) => isLost(result?.systemTime));
  if (firstLost) {
    rewindOutbox(outbox, firstLost.action.sequence - 1, "");
  } else if (isLost(outbox.lastUploadTime)) {
    outbox.lastUploaded = undefined;
  }
}

/**
 * Handles the cluster's holding other content under the first sequence of `pending`. A placeholder
 * is then no longer needed. A decision moves on by one, with those behind it: an earlier
 * renumbering may have saved it under any number through `acknowledgedThrough`.
 */
export function resolveReuse(
  outbox: Outbox,
  acknowledgedThrough: number,
  pending = listPending(outbox),
): void {
  if (pending[0] === listPending(outbox)[0]) {
    outbox.lastUploaded = undefined;
  }
  const [first] = pending;
  if (first && isPlaceholder(first)) {
    outbox.entries = outbox.entries.filter((entry) => entry !== first);
    return;
  }
  outbox.entries = outbox.entries.filter((entry) => !pending.includes(entry));
  outbox.lastSequence = Math.min(first?.action.sequence ?? Infinity, acknowledgedThrough);
  for (const entry of pending.filter((entry) => !isPlaceholder(entry))) {
    appendEntry(outbox, entry);
  }
}

export function isPlaceholder(entry: OutboxEntry): boolean {
  return !entry.action.kind && !entry.sealedAction;
}

/** Whether only the cluster can read the action now. */
export function isSealed(entry: OutboxEntry): boolean {
  return !entry.action.kind && !!entry.sealedAction;
}

/** Omits the pending actions that were uploaded without a session, which lack only their verdicts. */
export function listUnsent(outbox: Outbox): OutboxEntry[] {
  const pending = listPending(outbox);
  return pending.slice(
    1 +
      pending.findIndex(
        ({ sealedAction }) => sealedAction && sealedAction.ciphertext === outbox.lastUploaded,
      ),
  );
}
