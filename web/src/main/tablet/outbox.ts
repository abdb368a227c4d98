import type { Schemas } from "../shared/schemas";

export interface OutboxEntry {
  action: Schemas["Action"];
  /** What the clinician saw, which outlives the package. */
  memberName: string;
  summary: string;
  result?: Schemas["Result"];
  /** Whether the clinician has confirmed reading a conflict or a rejection. */
  isRead?: boolean;
  /** An action from before a sign-out or a reassignment, kept only to be sent. */
  isHidden?: boolean;

  /** The earlier clinician who has not seen the verdict of a hidden action. */
  unreadBy?: string;
  /** The clinician of a hidden action, who must see its new verdict after a restore. */
  decidedBy?: string;
}

/** A device's actions in sequence order: pending ones, and decided ones kept for a restore. */
export interface Outbox {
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

export function isUnreadVerdict({ result, isRead, isHidden }: OutboxEntry): boolean {
  return !!result && result.outcome !== "applied" && !isRead && !isHidden;
}

/** Erases who and what the action was about. It may still have to be sent, or resent. */
export function hideEntry(entry: OutboxEntry, clinicianId?: string): OutboxEntry {
  const { action, result } = entry;
  return {
    action,
    result: result && {
      sequence: result.sequence,
      outcome: result.outcome,
      reason: result.reason,
      replacement: result.replacement && { version: result.replacement.version },
      systemTime: result.systemTime,
    },
    memberName: "",
    summary: "",
    isHidden: true,
    decidedBy: entry.isHidden ? entry.decidedBy : clinicianId,
  };
}

/** Retention follows system time, so that a wrong device clock cannot discard actions. */
export function removeExpired(outbox: Outbox, systemTime: string): void {
  const horizon = Date.parse(systemTime) - RETENTION_MS;
  outbox.entries = outbox.entries.filter(
    (entry) =>
      !entry.result || isUnreadVerdict(entry) || Date.parse(entry.result.systemTime) >= horizon,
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
 * rejects; otherwise the gap would block the outbox for ever.
 */
export function rewindOutbox(outbox: Outbox, acknowledgedThrough: number): void {
  const retained = new Map(outbox.entries.map((entry) => [entry.action.sequence, entry]));
  outbox.entries = outbox.entries.filter(({ action }) => action.sequence <= acknowledgedThrough);
  for (let sequence = acknowledgedThrough + 1; sequence <= outbox.lastSequence; sequence++) {
    const entry: OutboxEntry = retained.get(sequence) ?? {
      action: { sequence, note: "lost in a restore and no longer retained by the device" },
      memberName: "Unknown member",
      summary: `Action ${sequence}`,
    };
    const action =
      entry.result?.outcome === "conflict" ? { ...entry.action, wasConflict: true } : entry.action;
    outbox.entries.push({
      ...entry,
      action,
      result: undefined,
      isRead: false,
      unreadBy: entry.decidedBy,
    });
  }
}

export function findLastVerdict(outbox: Outbox): Schemas["Result"] | undefined {
  return outbox.entries.flatMap(({ result }) => result ?? []).at(-1);
}

/** The last verdict is lost even if the backup has its sequence, so each call makes progress. */
export function rewindLostVerdicts(outbox: Outbox, backupCursor: number): void {
  const lostSequence = findLastVerdict(outbox)?.sequence ?? Infinity;
  rewindOutbox(outbox, Math.min(backupCursor, lostSequence - 1));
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

function isPlaceholder(entry: OutboxEntry): boolean {
  return entry.action.kind === undefined;
}
