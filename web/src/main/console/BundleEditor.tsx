import { merge } from "node-diff3";
import { useRef, useState } from "preact/hooks";
import { Form, type FormValues, Notice, Panel, Time } from "../shared/components";
import { formatCount } from "../shared/format";
import { ApiError, appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { useDraft } from "./drafts";
import { iteratePages } from "./queries";
import { RuleDifferences, type RuleEffects, RulePreview, sumEffects } from "./RulePreview";
import { callApi, sendWrite } from "./session";

type ActiveRules = Schemas["ActiveRules"];

/** A bundle's edited text, and the rules that it was edited from. */
interface Draft {
  bundle: string;
  base: ActiveRules;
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

/** Applies the edits of `draft` to `active`. Lines that both changed get conflict markers. */
function rebaseDraft({ bundle, base }: Draft, active: ActiveRules): Draft {
  const { result } = merge(bundle.split("\n"), base.bundle.split("\n"), active.bundle.split("\n"), {
    label: { a: "your edits", b: "active rules" },
  });
  return { bundle: result.join("\n"), base: active };
}

export function BundleEditor({
  active,
  reloadActive,
}: {
  active: ActiveRules;
  reloadActive(): void;
}) {
  const [draft, saveDraft] = useDraft<Draft>("rules");
  const [message, setMessage] = useState("");
  const [preview, setPreview] = useState<RuleEffects & { rules: Schemas["Rule"][] }>();
  const { bundle, base } = draft ?? { bundle: active.bundle, base: active };
  const isOutdated = base.bundle !== active.bundle;

  function replaceDraft(next: Draft | null) {
    saveDraft(next);
    setMessage("");
    setPreview(undefined);
  }

  function discardDraft() {
    replaceDraft(null);
    reloadActive();
  }

  async function checkBundle({ getText }: FormValues) {
    replaceDraft(draft);
    // The server would blame an outdated draft for the versions that another activation raised.
    if ((await callApi<ActiveRules>("/v1/rules")).bundle !== base.bundle) {
      reloadActive();
      return;
    }
    const { rules } = await callApi<Schemas["RuleList"]>("/v1/rules/validate", bundle);
    setMessage(`The bundle is valid and has ${formatCount(rules.length, "rule")}.`);
    if (getText("step") === "preview") {
      setPreview({ rules, ...(await sumEffects(iteratePages("/v1/rules/preview", bundle))) });
    }
  }

  async function activateBundle() {
    await sendWrite(
      appendQuery("/v1/rules/activate", { replaces: base.activatedAt }),
      bundle,
    ).catch((error) => {
      if (error instanceof ApiError) {
        reloadActive();
      }
      throw error;
    });
    discardDraft();
    setMessage("The bundle is active.");
  }

  return (
    <Panel title="Change the rules">
      <Form layout="stack" onSubmit={checkBundle}>
        <NumberedTextArea
          label="Bundle (YAML)"
          text={bundle}
          onEdit={(text) => replaceDraft({ bundle: text, base })}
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
      {isOutdated && (
        <Notice tone="critical">
          <p>
            Your edits are outdated: another bundle was activated{" "}
            <Time value={active.activatedAt} />.
          </p>
          <RuleDifferences before={base} after={active} />
          <button type="button" onClick={() => replaceDraft(rebaseDraft({ bundle, base }, active))}>
            Apply my edits to the active rules
          </button>
        </Notice>
      )}
      {preview && !isOutdated && (
        <>
          <RuleDifferences before={active} after={{ rules: preview.rules, bundle }} />
          <RulePreview {...preview} />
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
