import { useEffect, useState } from "preact/hooks";
import type { OutboxEntry } from "./outbox";
import { ERASED_SUMMARY } from "./recalls";
import {
  type ActiveSession,
  type ActiveState,
  type ClinicianData,
  type Draft,
  listOwnEntries,
} from "./state";
import { updateSession } from "./storage";

export function replaceDraft(drafts: Draft[], recommendationId: string, draft?: Draft): Draft[] {
  return drafts.filter((other) => other.recommendationId !== recommendationId).concat(draft ?? []);
}

export function getDraftId({ draftId, packageId, recommendationId }: Draft): string {
  return draftId ?? JSON.stringify([packageId, recommendationId]);
}

/** Tabs that open the form after the same decision share its id, so that only one can save it. */
export function getNextDraftId(recommendationId: string, ownEntries: OutboxEntry[]): string {
  const last = ownEntries.findLast(({ action }) => action.recommendationId === recommendationId);
  return JSON.stringify([recommendationId, last?.action.occurredAt, last?.action.sequence]);
}

function hasText({ note, overrideReason }: Draft): boolean {
  return !!(note || overrideReason);
}

export function collectSavedDraftIds(entries: OutboxEntry[]): Set<string> {
  return new Set(entries.flatMap(({ draftIds = [] }) => draftIds));
}

/** For the transaction that saves `draftIds`, because a tab learns of another's write only later. */
export function requireUnsavedDrafts(state: ActiveState, draftIds: string[]): void {
  const savedIds = collectSavedDraftIds(listOwnEntries(state));
  if (draftIds.some((id) => savedIds.has(id))) {
    throw new Error("Another tab has already saved this.");
  }
}

/** Typing and navigation continue after a failure, which confirming a decision reports. */
export function saveInBackground(
  session: ActiveSession,
  edit: (data: ClinicianData) => Partial<ClinicianData>,
): void {
  updateSession(session, ({ session: { data } }) => Object.assign(data, edit(data))).catch(
    () => {},
  );
}

/** Reads the stored drafts only at the start, so that another tab closes an open form only by saving it. */
export function useDrafts(state: ActiveState) {
  const { session } = state;
  const [drafts, setDrafts] = useState(session.data.drafts);

  function saveDraft(recommendationId: string, draft?: Draft): void {
    setDrafts((current) => replaceDraft(current, recommendationId, draft));
    saveInBackground(session, (data) => ({
      drafts: replaceDraft(data.drafts, recommendationId, draft),
    }));
  }

  function applyRecall(draft: Draft): Draft {
    const erased = session.data.drafts.find(
      ({ packageId, summary }) => packageId === draft.packageId && summary === ERASED_SUMMARY,
    );
    return erased ? { ...draft, summary: erased.summary, version: erased.version } : draft;
  }

  const savedIds = collectSavedDraftIds(listOwnEntries(state));
  const unsaved = drafts.filter((draft) => !savedIds.has(getDraftId(draft)));
  // Another tab overwrites a stored draft when it opens or cancels the same form.
  const isStored = ({ recommendationId }: Draft) =>
    session.data.drafts.some(
      (stored) => stored.recommendationId === recommendationId && hasText(stored),
    );
  const unstored = unsaved.find((draft) => hasText(draft) && !isStored(draft));
  useEffect(() => {
    if (unstored) {
      saveInBackground(session, (data) => ({
        drafts: replaceDraft(data.drafts, unstored.recommendationId, unstored),
      }));
    }
  }, [unstored]);
  return [unsaved.map(applyRecall), saveDraft] as const;
}

/** Reads the stored selection only at the start, so that another tab cannot switch the member. */
export function useSelection(session: ActiveSession) {
  const day = new Date().toDateString();
  const stored = session.data.selection;
  const [selection, setSelection] = useState(stored?.day === day ? stored : undefined);

  function saveSelection(memberId?: string, visitId?: string): void {
    setSelection({ day, memberId, visitId });
    saveInBackground(session, () => ({ selection: { day, memberId, visitId } }));
  }

  return [selection, saveSelection] as const;
}
