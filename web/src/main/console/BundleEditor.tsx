import { useRef, useState } from "preact/hooks";
import { Form, type FormValues, Notice, Panel } from "../shared/components";
import { formatCount } from "../shared/format";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { iteratePages } from "./queries";
import { type RuleEffects, RulePreview, sumEffects } from "./RulePreview";
import { callApi, sendWrite } from "./session";

const DRAFT_KEY = "cireda-console-rule-draft";

/** A bundle's text, and the activation that it is or was edited from. */
type Draft = Pick<Schemas["ActiveRules"], "bundle" | "activatedAt">;

/** Keeps the draft in session storage, so that it survives navigation and reloads. */
function useDraft() {
  const [draft, setDraft] = useState<Draft | null>(() =>
    JSON.parse(sessionStorage.getItem(DRAFT_KEY) ?? "null"),
  );
  function saveDraft(next: Draft | null) {
    setDraft(next);
    sessionStorage.setItem(DRAFT_KEY, JSON.stringify(next));
  }
  return [draft, saveDraft] as const;
}

function NumberedTextArea(props: { label: string; text: string; onEdit(text: string): void }) {
  const gutter = useRef<HTMLPreElement>(null);
  return (
    <div class="numbered-text">
      <pre ref={gutter} aria-hidden="true">
        {props.text
          .split("\n")
          .map((_, index) => index + 1)
          .join("\n")}
      </pre>
      <textarea
        aria-label={props.label}
        wrap="off"
        spellcheck={false}
        value={props.text}
        onInput={(event) => props.onEdit(event.currentTarget.value)}
        onScroll={(event) => gutter.current?.scrollTo(0, event.currentTarget.scrollTop)}
      />
    </div>
  );
}

export function BundleEditor({ active, reloadActive }: { active: Draft; reloadActive(): void }) {
  const [draft, saveDraft] = useDraft();
  const [message, setMessage] = useState("");
  const [effects, setEffects] = useState<RuleEffects>();
  const { bundle, activatedAt } = draft ?? active;

  function replaceDraft(next: Draft | null) {
    saveDraft(next);
    setMessage("");
    setEffects(undefined);
  }

  function discardDraft() {
    replaceDraft(null);
    reloadActive();
  }

  async function checkBundle({ getText }: FormValues) {
    replaceDraft(draft);
    const { rules } = await callApi<Schemas["RuleList"]>("/v1/rules/validate", bundle);
    setMessage(`The bundle is valid and has ${formatCount(rules.length, "rule")}.`);
    if (getText("step") === "preview") {
      setEffects(await sumEffects(iteratePages("/v1/rules/preview", bundle)));
    }
  }

  async function activateBundle() {
    await sendWrite(appendQuery("/v1/rules/activate", { replaces: activatedAt }), bundle);
    discardDraft();
    setMessage("The bundle is active.");
  }

  return (
    <Panel title="Change the rules">
      <Form layout="stack" onSubmit={checkBundle}>
        <NumberedTextArea
          label="Bundle (YAML)"
          text={bundle}
          onEdit={(text) => replaceDraft({ bundle: text, activatedAt })}
        />
        <div class="row">
          <button type="submit">Validate</button>
          <button type="submit" name="step" value="preview">
            Preview changes
          </button>
          <button type="button" onClick={discardDraft}>
            Discard edits and reload
          </button>
          <span class="muted">
            {draft && "Edited, not active. "}A preview evaluates every member, which can take
            minutes.
          </span>
        </div>
      </Form>
      {message && <Notice tone="success">{message}</Notice>}
      {effects && (
        <>
          <RulePreview {...effects} />
          <Form onSubmit={activateBundle}>
            <button type="submit" class="primary">
              Activate for all members
            </button>
          </Form>
        </>
      )}
    </Panel>
  );
}
