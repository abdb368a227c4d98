import { useState } from "preact/hooks";
import { ERASED_SUMMARY } from "./recalls";
import type { ActiveSession, ClinicianData, Draft } from "./state";
import { updateSession } from "./storage";

export function replaceDraft(drafts: Draft[], recommendationId: string, draft?: Draft): Draft[] {
  return drafts.filter((other) => other.recommendationId !== recommendationId).concat(draft ?? []);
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

/** Reads the stored drafts only at the start, so that another tab cannot change an open form. */
export function useDrafts(session: ActiveSession) {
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

  return [drafts.map(applyRecall), saveDraft] as const;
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
