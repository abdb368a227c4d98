import { useState } from "preact/hooks";
import { ERASED_SUMMARY } from "./recalls";
import type { ActiveSession, ClinicianData, Draft } from "./state";
import { updateSession } from "./storage";

export function replaceDraft(drafts: Draft[], recommendationId: string, draft?: Draft): Draft[] {
  return drafts.filter((other) => other.recommendationId !== recommendationId).concat(draft ?? []);
}

/** Typing and navigation continue after a failure, which confirming a decision reports. */
function saveInBackground(
  session: ActiveSession,
  edit: (data: ClinicianData) => Partial<ClinicianData>,
): void {
  updateSession(session, ({ session: { data } }) => Object.assign(data, edit(data))).catch(
    () => {},
  );
}

/** Returns the drafts and their setter. This tab's edits take precedence over another tab's. */
export function useDrafts(session: ActiveSession) {
  const [edits, setEdits] = useState(new Map<string, Draft | undefined>());

  function saveDraft(recommendationId: string, draft?: Draft): void {
    setEdits((current) => new Map(current).set(recommendationId, draft));
    saveInBackground(session, (data) => ({
      drafts: replaceDraft(data.drafts, recommendationId, draft),
    }));
  }

  let { drafts } = session.data;
  for (const [recommendationId, edited] of edits) {
    const stored = drafts.find((draft) => draft.recommendationId === recommendationId);
    const wasRecalled =
      stored?.summary === ERASED_SUMMARY && stored.packageId === edited?.packageId;
    drafts = replaceDraft(
      drafts,
      recommendationId,
      wasRecalled ? { ...edited, summary: stored.summary, version: stored.version } : edited,
    );
  }
  return [drafts, saveDraft] as const;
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
