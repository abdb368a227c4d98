import type { FindingDraft } from "./state";

export type DraftOwner = Omit<FindingDraft, "values" | "edits" | "isErased">;

/** An older value is saved only after the clinician has confirmed that it is current. */
const MAX_UNCONFIRMED_AGE_MS = 3_600_000;
export const UNIT_SUFFIX = " unit";
export const NON_DRUG_FIELD = "nonDrug";

export function isDraftOf(
  draft: FindingDraft,
  owner: Pick<DraftOwner, "memberId" | "identityVersion">,
): boolean {
  return (
    !draft.isErased &&
    draft.memberId === owner.memberId &&
    draft.identityVersion === owner.identityVersion
  );
}

/** Lists the fields with a value, apart from units. */
export function listFilledNames({ values }: FindingDraft): string[] {
  return Object.keys(values).filter((name) => values[name] && !name.endsWith(UNIT_SUFFIX));
}

export function hasContent(draft: FindingDraft): boolean {
  return listFilledNames(draft).length > 0;
}

export function getFieldDraftId({ packageId, values, edits }: FindingDraft, name: string): string {
  return edits?.[name]?.draftId ?? JSON.stringify([packageId, name, values[name]]);
}

export function removeFields(
  draft: FindingDraft,
  isRemoved: (name: string) => boolean,
): FindingDraft {
  const filterRecord = <T>(record: Record<string, T>) =>
    Object.fromEntries(Object.entries(record).filter(([name]) => !isRemoved(name)));
  return { ...draft, values: filterRecord(draft.values), edits: filterRecord(draft.edits ?? {}) };
}

/** Omits the fields that any tab has saved. */
export function removeSavedFields(draft: FindingDraft, savedIds: Set<string>): FindingDraft {
  return removeFields(draft, (name) => savedIds.has(getFieldDraftId(draft, name)));
}

/** Lists those of `names` that were typed too long ago, or at an unknown time. */
export function listOutdatedNames(draft: FindingDraft, names: string[], nowMs: number): string[] {
  return listFilledNames(draft).filter(
    (name) =>
      names.includes(name) &&
      Math.abs(nowMs - (draft.edits?.[name]?.timeMs ?? 0)) > MAX_UNCONFIRMED_AGE_MS,
  );
}

/** Returns when the oldest of `names` was typed, if that is known. */
export function findTypingTime({ edits }: FindingDraft, names: string[]): string | undefined {
  const timeMs = Math.min(...names.map((name) => edits?.[name]?.timeMs ?? Number.NaN));
  return Number.isFinite(timeMs) ? new Date(timeMs).toISOString() : undefined;
}

/** Applies `edit` to the draft of `owner`, which is deleted once it has no content. */
export function editFindingDrafts(
  drafts: FindingDraft[] | undefined,
  owner: DraftOwner,
  edit: (draft: FindingDraft) => FindingDraft,
): FindingDraft[] {
  const edited = edit(drafts?.find((draft) => isDraftOf(draft, owner)) ?? { ...owner, values: {} });
  const others = drafts?.filter((draft) => !isDraftOf(draft, owner)) ?? [];
  return hasContent(edited) ? [...others, { ...edited, memberName: owner.memberName }] : others;
}
