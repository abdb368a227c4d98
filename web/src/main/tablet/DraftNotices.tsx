// Notices about findings that were typed but not saved.
import { Notice, Time } from "../shared/components";
import { NoticeSlot } from "../shared/NoticeTray";
import { findTypingTime, listFilledNames, NON_DRUG_FIELD, UNIT_SUFFIX } from "./findingDrafts";
import { type Recorder, VITAL_SIGNS } from "./findings";
import type { FindingDraft } from "./state";

function describeField({ values }: FindingDraft, name: string): string {
  const sign = VITAL_SIGNS.find(({ codes }) => codes[0] === name);
  if (sign) {
    const unit =
      sign.units.find(({ names }) => names[0] === values[name + UNIT_SUFFIX]) ?? sign.units[0];
    return `${sign.display} ${values[name]} ${unit?.names.at(-1)}`;
  }
  return name === NON_DRUG_FIELD ? "not a drug" : `${name} “${values[name]}”`;
}

function TypedValues({ draft, names }: { draft: FindingDraft; names: string[] }) {
  const time = findTypingTime(draft, names);
  return (
    <p>
      Typed {time ? <Time value={time} /> : "at an unknown time"}:{" "}
      {names.map((name) => describeField(draft, name)).join("; ")}
    </p>
  );
}

/** The form with the fields `names` cannot be saved while this shows. */
export function OutdatedDraft({ recorder, names }: { recorder: Recorder; names: string[] }) {
  const { draft, saveDraft } = recorder;
  const outdated = recorder.listOutdatedNames(names);
  const saveValues = (getValue: (name: string) => string) =>
    saveDraft(Object.fromEntries(outdated.map((name) => [name, getValue(name)])));
  return (
    <NoticeSlot>
      {outdated.length > 0 && (
        <Notice tone="warning">
          <strong>Not saved: values from earlier</strong>
          <TypedValues draft={draft} names={outdated} />
          <div class="row">
            <button type="button" onClick={() => saveValues(() => "")}>
              Discard
            </button>
            <button type="button" onClick={() => saveValues((name) => draft.values[name] ?? "")}>
              These are true now
            </button>
          </div>
        </Notice>
      )}
    </NoticeSlot>
  );
}

/** Shows a draft whose member, or whose identity version, is in no package any more. */
export function OrphanedFindingDraft({
  draft,
  onDiscard,
}: {
  draft: FindingDraft;
  onDiscard(): void;
}) {
  return (
    <Notice tone="warning">
      <strong>Not saved: your findings for {draft.memberName ?? `member ${draft.memberId}`}</strong>
      {draft.isErased ? (
        <p>
          The member's identity was corrected, so what you had typed was erased. Enter it again.
        </p>
      ) : (
        <>
          <p>The member's package was removed before you saved them.</p>
          <TypedValues draft={draft} names={listFilledNames(draft)} />
        </>
      )}
      <button type="button" onClick={onDiscard}>
        Discard
      </button>
    </Notice>
  );
}
