import type { Schemas } from "../shared/schemas";
import { removeExplanation } from "./outbox";
import { type ActiveSession, type ActiveState, listOwnEntries, type StoredNotice } from "./state";

const MAX_LISTED_COUNT = 10_000;
export const ERASED_SUMMARY = "Advice from before an identity correction.";

export function listHeld({ download }: ActiveSession): Schemas["HeldPackage"][] {
  return (download?.packages ?? []).map(({ memberId, packageId }) => ({ memberId, packageId }));
}

/** Lists the packages whose summaries or facts outlive them here, so that a recall reaches those. */
export function listCited(state: ActiveState): Schemas["HeldPackage"][] {
  const { notices, drafts } = state.session.data;
  const decisions = listOwnEntries(state).map(({ action, summary }) => ({ ...action, summary }));
  const cited = new Map<string, Schemas["HeldPackage"]>();
  for (const { memberId, packageId, summary } of [...decisions, ...notices, ...drafts]) {
    if (memberId && packageId && summary !== ERASED_SUMMARY) {
      cited.set(packageId, { memberId, packageId });
    }
  }
  return [...cited.values()].slice(-MAX_LISTED_COUNT);
}

export function applyRecalls(state: ActiveState, recalls: Schemas["Recall"][]): void {
  const { download, data } = state.session;
  for (const { memberId, packageId, reason } of recalls) {
    const index = download?.packages.findIndex((stored) => stored.packageId === packageId) ?? -1;
    const [held] = (index >= 0 && download?.packages.splice(index, 1)) || [];
    if (reason === "identityChanged") {
      data.recalls.push(...(held ? [{ memberId, packageId, memberName: held.memberName }] : []));
      eraseMember(state, { memberId, packageId });
    }
  }
}

/** A restore that lost a package may also have lost a merge, for which no recall comes. */
export function eraseFactsOfLostPackages(state: ActiveState): void {
  const lostIds = new Set(
    listOwnEntries(state).flatMap(({ action, result }) =>
      result?.reason === "unknownPackage" ? action.packageId : [],
    ),
  );
  state.session.data.notices.filter(({ packageId }) => lostIds.has(packageId)).forEach(eraseFacts);
}

function eraseFacts(notice: StoredNotice): void {
  Object.assign(notice, { changes: [], changesOmitted: countChanges(notice) });
}

export function countChanges({ changes = [], changesOmitted = 0 }: Schemas["FactChanges"]): number {
  return changes.length + changesOmitted;
}

export function reportsIdentityChange({
  cause,
  reason,
}: Partial<Pick<StoredNotice, "cause"> & Pick<Schemas["Result"], "reason">>): boolean {
  return cause === "split" || reason === "identityChanged";
}

/**
 * Erases every fact and summary that came from `recalled` or an earlier package of its member,
 * because it may be another person's. Only the notice of the identity change keeps the advice that
 * the clinician decided on, until it is read: they must know what to recheck.
 */
export function eraseMember(state: ActiveState, recalled: Schemas["HeldPackage"]): void {
  // A package id starts with its system time at a fixed width.
  const isAffected = ({ memberId, packageId = "" }: Partial<Schemas["HeldPackage"]>) =>
    memberId === recalled.memberId && packageId <= recalled.packageId;
  const { notices, drafts } = state.session.data;
  for (const entry of listOwnEntries(state).filter(({ action }) => isAffected(action))) {
    if (entry.result) {
      entry.result = removeExplanation(entry.result);
      if (entry.isRead || !reportsIdentityChange(entry.result)) {
        entry.summary = ERASED_SUMMARY;
      }
    }
  }
  for (const notice of notices.filter(isAffected)) {
    eraseFacts(notice);
    if (notice.isRead || !reportsIdentityChange(notice)) {
      notice.summary = ERASED_SUMMARY;
    }
  }
  for (const draft of drafts.filter(isAffected)) {
    Object.assign(draft, { summary: ERASED_SUMMARY, version: 0 });
  }
}
