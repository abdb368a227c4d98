import type { Schemas } from "../shared/schemas";
import { hasContent } from "./findingDrafts";
import { removeExplanation } from "./outbox";
import {
  type ActiveState,
  isActive,
  listOwnEntries,
  type PackageSummary,
  type StoredNotice,
  type TabletState,
} from "./state";
import { summarizePackages } from "./storedPackages";

const MAX_LISTED_COUNT = 10_000;
/** Captures the member id of `VERSION MEMBER:RULE`. */
const ALERT_KEY_PATTERN = /^\d+ (.*):[^:]*$/;
export const ERASED_SUMMARY = "Advice from before an identity correction.";

/** Lists the packages whose summaries or facts outlive them here, so that a recall reaches those. */
export function listCited(state: ActiveState): Schemas["HeldPackage"][] {
  const { notices, drafts, findingDrafts = [] } = state.session.data;
  const decisions = listOwnEntries(state).map(({ action, summary }) => ({ ...action, summary }));
  const cited = new Map(
    findingDrafts
      .filter(({ isErased }) => !isErased)
      .map(({ memberId, packageId }) => [packageId, { memberId, packageId }]),
  );
  for (const { memberId, packageId, summary } of [...decisions, ...notices, ...drafts]) {
    if (memberId && packageId && summary !== ERASED_SUMMARY) {
      cited.set(packageId, { memberId, packageId });
    }
  }
  return [...cited.values()].slice(-MAX_LISTED_COUNT);
}

export function listRecallable(state: ActiveState) {
  const packages = state.session.download?.packages ?? [];
  return {
    held: packages.map(({ memberId, packageId }) => ({ memberId, packageId })),
    cited: listCited(state),
  };
}

/** Applies recalls that name no member, or keeps them until the session is unlocked. */
export function recordRecalls(
  state: TabletState,
  recalls: Schemas["SealedUploadReply"]["recalls"],
): void {
  if (state.session.status === "locked") {
    const all = [...(state.session.recalls ?? []), ...recalls];
    state.session.recalls = [
      ...new Map(all.map((item) => [item.packageId + item.reason, item])).values(),
    ];
  } else if (isActive(state) && recalls.length > 0) {
    applyRecalls(state, recalls);
  }
}

/** `held` are the packages of the session that received `recalls`. */
export function applyRecalls(
  state: ActiveState,
  recalls: (Omit<Schemas["Recall"], "memberId"> & { memberId?: string })[],
  held = summarizePackages(state.session.download),
): void {
  const { download, data } = state.session;
  const memberIds = new Map(
    [...held, ...listCited(state)].map((item) => [item.packageId, item.memberId]),
  );
  for (const recall of recalls) {
    const { packageId, reason, memberId = memberIds.get(packageId) ?? "" } = recall;
    const deleted = held.find((item) => isDeletedBy(recall, item));
    if (deleted && download) {
      download.packages = download.packages.filter((stored) => stored.packageId !== packageId);
    }
    if (deleted && reason !== "deviceReassigned") {
      const { memberName } = deleted;
      data.recalls = [
        ...data.recalls.filter((other) => other.packageId !== packageId),
        { packageId, memberName, ...(reason === "packageLost" && { isLost: true }) },
      ];
    }
    eraseMember(state, { memberId, packageId, reason });
  }
}

/** A package that a restore lost stays valid, unless it reflects a merge or split, which may be lost too. */
export function isDeletedBy(
  recall: Omit<Schemas["Recall"], "memberId">,
  { packageId, identityVersion }: PackageSummary,
): boolean {
  return recall.packageId === packageId && (recall.reason !== "packageLost" || identityVersion > 1);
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
 * Erases every fact that came from `recalled` or an earlier package of its member, because it may
 * be another person's. A change of identity also erases the summaries. Only its own notice keeps the
 * advice that the clinician decided on, until it is read: they must know what to recheck.
 */
export function eraseMember(state: ActiveState, recalled: Schemas["Recall"]): void {
  const erasesSummaries = recalled.reason === "identityChanged";
  // A package id starts with its system time at a fixed width.
  const isAffected = ({ memberId, packageId = "" }: Partial<Schemas["HeldPackage"]>) =>
    memberId === recalled.memberId && packageId <= recalled.packageId;
  const { notices, drafts } = state.session.data;
  for (const entry of listOwnEntries(state).filter(({ action }) => isAffected(action))) {
    if (entry.result) {
      entry.result = removeExplanation(entry.result);
      if (erasesSummaries && (entry.isRead || !reportsIdentityChange(entry.result))) {
        entry.summary = ERASED_SUMMARY;
      }
    }
  }
  for (const notice of notices.filter(isAffected)) {
    Object.assign(notice, { changes: [], changesOmitted: countChanges(notice) });
    if (erasesSummaries && (notice.isRead || !reportsIdentityChange(notice))) {
      notice.summary = ERASED_SUMMARY;
    }
  }
  if (erasesSummaries) {
    const { data, download } = state.session;
    // A cited package is recalled again at every sync, also once its member has a corrected one.
    if (
      !download?.packages.some((item) => item.memberId === recalled.memberId && !isAffected(item))
    ) {
      data.knownAlertKeys = data.knownAlertKeys?.filter(
        (key) => ALERT_KEY_PATTERN.exec(key)?.[1] !== recalled.memberId,
      );
    }
    data.findingDrafts = data.findingDrafts?.flatMap((draft) => {
      if (draft.isErased || !isAffected(draft)) {
        return draft;
      }
      return hasContent(draft) ? { ...draft, values: {}, edits: {}, isErased: true } : [];
    });
  }
  for (const draft of erasesSummaries ? drafts.filter(isAffected) : []) {
    Object.assign(draft, { summary: ERASED_SUMMARY, version: 0 });
  }
}
