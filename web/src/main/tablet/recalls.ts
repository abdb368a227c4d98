import { formatLabel } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { hideEntry, isUnreadVerdict } from "./outbox";
import type { SyncReply } from "./protocol";
import { findUnreadCursor, type TabletState } from "./storage";

export function hasOtherClinician(state: TabletState, { clinicianId }: SyncReply): boolean {
  return (state.clinicianId ?? clinicianId) !== clinicianId;
}

/** Deletes what `reply` says must not be shown any more. */
export function removeRecalled(state: TabletState, reply: SyncReply): void {
  if (
    hasOtherClinician(state, reply) ||
    reply.recalls.some(({ reason }) => reason === "deviceReassigned")
  ) {
    state.noticesAfter = findUnreadCursor(state);
    Object.assign(state, { packages: [], recalls: [], notices: [], visitsOmittedFrom: undefined });
    state.outbox.entries = state.outbox.entries.map((entry) => ({
      ...hideEntry(entry, state.clinicianId),
      unreadBy:
        isUnreadVerdict(entry) || !(entry.result || entry.isHidden)
          ? state.clinicianId
          : entry.unreadBy,
    }));
  }
  for (const { memberId, packageId } of reply.recalls) {
    const held = state.packages.find(
      (stored) => stored.memberId === memberId && stored.packageId === packageId,
    );
    if (held) {
      state.packages = state.packages.filter((stored) => stored !== held);
      state.recalls.push({ packageId, memberName: held.memberName });
    }
    eraseEvidence(state, memberId, reply.systemTime);
  }
}

/** The cluster sends only the current clinician's notices, so each has their own cursor. */
export function switchClinician(state: TabletState, clinicianId?: string): void {
  if ((state.clinicianId ?? clinicianId) !== clinicianId) {
    state.earlierCursors = new Map(state.earlierCursors).set(state.clinicianId, state.noticesAfter);
    state.noticesAfter = state.earlierCursors.get(clinicianId);
  }
  state.clinicianId = clinicianId;
}

/** Shows a clinician who gets the tablet back the verdicts that they missed. */
export function revealUnreadVerdicts({ outbox, clinicianId }: TabletState): void {
  outbox.entries = outbox.entries.map((entry) =>
    clinicianId && entry.unreadBy === clinicianId
      ? {
          action: entry.action,
          result: entry.result,
          memberName: `member ${entry.action.memberId}`,
          summary: formatLabel(entry.action.recommendationId?.split(":").at(-1) ?? ""),
        }
      : entry,
  );
}

/** Deletes the facts that explain a change of identity, since they may be another person's. */
export function eraseMovedEvidence(state: TabletState): void {
  for (const { cause, memberId, systemTime } of state.notices) {
    if (cause === "split") {
      eraseEvidence(state, memberId, systemTime);
    }
  }
  for (const { action, result } of state.outbox.entries) {
    if (result?.reason === "identityChanged") {
      eraseEvidence(state, action.memberId, result.systemTime);
    }
  }
}

export function countChanges({ changes = [], changesOmitted = 0 }: Schemas["FactChanges"]): number {
  return changes.length + changesOmitted;
}

function eraseEvidence(
  state: TabletState,
  memberId: string | undefined,
  throughTime: string,
): void {
  const explained = [
    ...state.notices.filter((notice) => notice.memberId === memberId),
    ...state.outbox.entries.flatMap(
      ({ action, result }) => (action.memberId === memberId && result) || [],
    ),
  ];
  for (const item of explained.filter(({ systemTime }) => systemTime <= throughTime)) {
    Object.assign(item, { changes: [], changesOmitted: countChanges(item) });
  }
}
