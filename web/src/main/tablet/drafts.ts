import { useState } from "preact/hooks";
import type { ActiveSession, ClinicianData, Draft } from "./state";
import { updateSession } from "./storage";

export function replaceDraft(drafts: Draft[], recommendationId: string, draft?: Draft): Draft[] {
  return drafts.filter((other) => other.recommendationId !== recommendationId).concat(draft ?? []);
}

type Edit = (data: ClinicianData) => Partial<Pick<ClinicianData, "drafts" | "selection">>;

/**
 * Returns the clinician's data and a function that edits it. An edit shows at once and is stored
 * in the background, so that typing and navigation also work while the storage is slow or full.
 */
export function useEditableData(
  session: ActiveSession,
): [ClinicianData, (key: string, edit: Edit) => void] {
  const [unsaved, setUnsaved] = useState<[key: string, edit: Edit][]>([]);

  /** `edit` supersedes an unsaved one with the same `key`. */
  function applyEdit(key: string, edit: Edit): void {
    setUnsaved((edits) => [...edits.filter(([otherKey]) => otherKey !== key), [key, edit]]);
    updateSession(session, ({ session: { data } }) => Object.assign(data, edit(data))).then(
      () => setUnsaved((edits) => edits.filter(([, other]) => other !== edit)),
      // Confirming a decision reports the same failure.
      () => {},
    );
  }

  const data = { ...session.data };
  for (const [, edit] of unsaved) {
    Object.assign(data, edit(data));
  }
  return [data, applyEdit];
}
