import { formatLabel } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { type Sealed, sealValue, unsealValue } from "./sealing";

const DETAILS_PURPOSE = "details";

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
  /** Whether the clinician has confirmed reading a conflict or a rejection. */
  isRead?: boolean;
  /** The action's other fields, which the cluster can unseal. Kept for relaying after a restore. */
  sealedAction?: Sealed<Omit<Schemas["Action"], "sequence">>;
  /** Present while the entry is sealed. */
  sealedDetails?: Sealed<Details>;
}

/** A device's actions in sequence order: pending ones, and decided ones kept for a restore. */
export interface Outbox {
  deviceId: string;
  /** Lets any device token upload the sealed actions. */
  relayGrant?: string;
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

/** Hides whom and what `entry` is about. Without a `storageKey`, the action itself stays plain. */
export function sealEntry(entry: OutboxEntry, storageKey?: string): void {
  const { memberName, summary, result } = entry;
  const { sequence, wasConflict, ...content } = entry.action;
  if (isPlaceholder(entry)) {
    return;
  }
  if (storageKey && !entry.sealedDetails) {
    entry.sealedAction = sealValue(content, storageKey, `action:${entry.deviceId}`);
    entry.sealedDetails = sealValue<Details>(
      { memberName, summary, result },
      storageKey,
      DETAILS_PURPOSE,
    );
    entry.action = { sequence, wasConflict };
  }
  Object.assign(entry, {
    memberName: "",
    summary: "",
    result: result && removeExplanation(result),
  });
}

export function unsealEntry(entry: OutboxEntry, storageKey: string): void {
  const { action, result, sealedAction, sealedDetails } = entry;
  if (!sealedAction || !sealedDetails) {
    entry.memberName ||= `member ${action.memberId}`;
    entry.summary ||= formatLabel(action.recommendationId?.split(":").at(-1) ?? "");
    return;
  }
  const content = unsealValue(sealedAction, storageKey, `action:${entry.deviceId}`);
  const details = unsealValue(sealedDetails, storageKey, DETAILS_PURPOSE);
  if (!details) {
    // Another cluster's key sealed it. It stays sealed, in case that cluster is restored.
    Object.assign(entry, describeLostAction(action.sequence));
    return;
  }
  Object.assign(entry, details, {
    action: { ...content, ...action },
    // A verdict may have arrived, or been lost in a restore, while the entry was sealed.
    result: details.result?.systemTime === result?.systemTime ? details.result : result,
    sealedDetails: undefined,
  });
}

function describeLostAction(sequence: number): Details {
  return { memberName: "Unknown member", summary: `Action ${sequence}` };
}

/** Whether a cluster with other keys, as after a restore, saved a placeholder instead of `entry`. */
export function isUndelivered({ sealedDetails, result }: OutboxEntry): boolean {
  return !!sealedDetails && result?.reason === "invalid";
}

/** Retention follows system time, so that a wrong device clock cannot discard actions. */
export function removeExpired(outbox: Outbox, systemTime: string): void {
  const horizon = Date.parse(systemTime) - RETENTION_MS;
  outbox.entries = outbox.entries.filter(
    (entry) =>
      !entry.result ||
      isUndelivered(entry) ||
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
    outbox.entries.push({ ...entry, action, result: undefined, isRead: false });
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

/**
 * Handles the cluster's holding other content under the first pending sequence. A placeholder is
 * then no longer needed. A decision moves on by one, with those behind it: an earlier
 * renumbering may have saved it under any number through `acknowledgedThrough`.
 */
export function resolveReuse(outbox: Outbox, acknowledgedThrough: number): void {
  const pending = listPending(outbox);
  const [first] = pending;
  if (first && isPlaceholder(first)) {
    outbox.entries = outbox.entries.filter((entry) => entry !== first);
    return;
  }
  outbox.entries = outbox.entries.filter((entry) => entry.result);
  outbox.lastSequence = Math.min(first?.action.sequence ?? Infinity, acknowledgedThrough);
  for (const entry of pending.filter((entry) => !isPlaceholder(entry))) {
    appendEntry(outbox, entry);
  }
}

export function isPlaceholder(entry: OutboxEntry): boolean {
  return !entry.action.kind && !entry.sealedAction;
}
