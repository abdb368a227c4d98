import { useLayoutEffect, useRef } from "preact/hooks";
import { ActionNotes, Field, Form, Notice } from "../shared/components";
import { DISMISSAL_REASONS, formatLabel } from "../shared/format";
import { NoticeSlot } from "../shared/NoticeTray";
import type { Schemas } from "../shared/schemas";
import { getDraftId } from "./drafts";
import { ERASED_SUMMARY } from "./recalls";
import type { Draft } from "./state";

export type Decision = Pick<Schemas["Action"], "kind" | "overrideReason" | "note" | "deferUntil">;

const KINDS = ["accept", "dismiss", "defer"] as const;

export function DecisionForm(props: {
  member: Pick<Draft, "memberId" | "packageId" | "memberName">;
  recommendation: Schemas["Recommendation"];
  draft?: Draft;
  nextDraftId: string;
  /** The summaries of unsent findings that will replace this version. */
  supersedingFindings: string[];
  nowMs: number;
  onChange(draft?: Draft): void;
  onDecide(decision: Decision, draftId: string): Promise<void>;
}) {
  const { recommendation, draft, onChange } = props;
  const { recommendationId, version, summary } = recommendation;
  const seen = { ...props.member, recommendationId, version, summary };
  const container = useRef<HTMLDivElement>(null);
  // A draft that was restored must not take the focus.
  const wasOpen = useRef(!!draft);
  useLayoutEffect(() => {
    if (draft && !wasOpen.current) {
      container.current?.querySelector("input")?.focus();
    }
    wasOpen.current = !!draft;
  });
  if (!draft) {
    return (
      <div class="row">
        {KINDS.map((kind) => (
          <button
            key={kind}
            type="button"
            onClick={() => onChange({ ...seen, kind, deferDays: "7", draftId: props.nextDraftId })}
          >
            {formatLabel(kind)}
          </button>
        ))}
      </div>
    );
  }
  const { kind } = draft;
  const isOutdated = draft.version !== version;

  const saveDecision = async () => {
    const overrideReason = draft.overrideReason?.trim() || undefined;
    if (kind === "dismiss" && !overrideReason) {
      throw new Error("Enter a reason for the dismissal.");
    }
    await props.onDecide(
      {
        kind,
        overrideReason,
        note: draft.note?.trim() || undefined,
        deferUntil:
          kind === "defer"
            ? new Date(props.nowMs + Number(draft.deferDays) * 86_400_000).toISOString()
            : undefined,
      },
      getDraftId(draft),
    );
    onChange(undefined);
  };

  const saveInput = (event: Event) => {
    const { name, value } = event.target as HTMLInputElement;
    onChange({ ...draft, [name]: value });
  };

  return (
    <div ref={container} onInput={saveInput}>
      <Form layout="stack" onSubmit={saveDecision}>
        {kind === "dismiss" && (
          <div class="row">
            {[...DISMISSAL_REASONS].map(([code, label]) => (
              <button
                key={code}
                type="button"
                aria-pressed={draft.overrideReason === code}
                // The second half of a double tap on "Dismiss" selects no reason.
                onClick={({ detail: tapCount }) =>
                  tapCount < 2 &&
                  onChange({ ...draft, overrideReason: draft.overrideReason === code ? "" : code })
                }
              >
                {label}
              </button>
            ))}
          </div>
        )}
        {kind === "dismiss" && !DISMISSAL_REASONS.has(draft.overrideReason ?? "") && (
          <Field
            label="Other reason"
            name="overrideReason"
            defaultValue={draft.overrideReason}
            required
          />
        )}
        {kind === "defer" && (
          <label>
            Days to defer
            <input
              name="deferDays"
              type="number"
              min={1}
              max={365}
              defaultValue={draft.deferDays}
              required
            />
          </label>
        )}
        <Field label="Note (optional)" name="note" defaultValue={draft.note} />
        <div class="row">
          <button type="submit" class="primary" disabled={isOutdated}>
            Confirm {kind}
          </button>
          <button type="button" onClick={() => onChange(undefined)}>
            Cancel
          </button>
        </div>
        <NoticeSlot>
          {props.supersedingFindings.length > 0 && (
            <Notice tone="warning">
              Your unsent answer “{props.supersedingFindings.join("; ")}” changes this advice. A
              decision before the next sync will be a conflict, and go to review.
            </Notice>
          )}
        </NoticeSlot>
        <NoticeSlot label={summary}>
          {isOutdated && (
            <Notice tone="critical">
              <p>This recommendation changed while you were deciding. Read its evidence again.</p>
              <button type="button" onClick={() => onChange({ ...draft, ...seen })}>
                I have read version {recommendation.version}
              </button>
            </Notice>
          )}
        </NoticeSlot>
      </Form>
    </div>
  );
}

/** Shows a draft whose recommendation is in no package any more. */
export function OrphanedDraft({ draft, onDiscard }: { draft: Draft; onDiscard(): void }) {
  return (
    <Notice tone="warning">
      <strong>Not saved: your decision for {draft.memberName}</strong>
      <p>
        {draft.summary === ERASED_SUMMARY ? "The advice" : `“${draft.summary}”`} was removed by a
        sync before you confirmed.
      </p>
      <ActionNotes action={{ ...draft, sequence: 0 }} />
      <button type="button" onClick={onDiscard}>
        Discard
      </button>
    </Notice>
  );
}
