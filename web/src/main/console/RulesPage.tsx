import { useState } from "preact/hooks";
import { Form, type FormValues, Notice, Panel, Time } from "../shared/components";
import { formatCount } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { Pages, Query } from "./queries";
import { callApi } from "./session";
import { FindingText, MemberLink, Table } from "./tables";

function RuleChangeTable({ pages }: { pages: Schemas["RuleChangePage"][] }) {
  return (
    <Table
      rows={pages.flatMap((page) => page.changes)}
      emptyText={`No finding changes${pages.at(-1)?.next ? " among the members evaluated so far" : ""}.`}
      columns={{
        Member: (change) => <MemberLink memberId={change.memberId} />,
        Rule: (change) => change.ruleId,
        Before: (change) => <FindingText finding={change.before} />,
        After: (change) => <FindingText finding={change.after} />,
      }}
    />
  );
}

function BundleEditor({ bundle, onActivated }: { bundle: string; onActivated(): void }) {
  const [message, setMessage] = useState("");
  const [preview, setPreview] = useState<{ text: string; first: Schemas["RuleChangePage"] }>();

  function clearResults() {
    setMessage("");
    setPreview(undefined);
  }

  async function checkBundle({ getText, getAll }: FormValues) {
    // Untrimmed, so that the line numbers of errors match the editor.
    const [text = ""] = getAll("bundle");
    clearResults();
    const { rules } = await callApi<Schemas["RuleList"]>("/v1/rules/validate", text);
    setMessage(`The bundle is valid and has ${formatCount(rules.length, "rule")}.`);
    if (getText("step") === "preview") {
      setPreview({ text, first: await callApi("/v1/rules/preview", text) });
    }
  }

  async function activateBundle(text: string) {
    await callApi("/v1/rules/activate", text);
    setPreview(undefined);
    setMessage("The bundle is active.");
    onActivated();
  }

  return (
    <Panel title="Change the rules">
      <Form layout="stack" onSubmit={checkBundle} onInput={clearResults}>
        <label>
          Bundle (YAML)
          <textarea name="bundle" rows={18} spellcheck={false} defaultValue={bundle} />
        </label>
        <div class="row">
          <button type="submit">Validate</button>
          <button type="submit" name="step" value="preview">
            Preview changes
          </button>
        </div>
      </Form>
      {message && <Notice tone="success">{message}</Notice>}
      {preview && (
        <>
          <Pages first={preview.first} body={preview.text}>
            {(pages) => <RuleChangeTable pages={pages} />}
          </Pages>
          <Form onSubmit={() => activateBundle(preview.text)}>
            <button type="submit" class="primary">
              Activate for all members
            </button>
          </Form>
        </>
      )}
    </Panel>
  );
}

export function RulesPage() {
  return (
    <>
      <h1>Rules</h1>
      <Query<Schemas["ActiveRules"]> path="/v1/rules">
        {({ rules, activatedAt, bundle }, reload) => (
          <>
            <Panel title="Active rules">
              <p class="muted">
                Activated <Time value={activatedAt} />. The bundled rules need clinical review
                before use with patients.
              </p>
              <Table
                rows={rules}
                columns={{
                  Rule: (rule) => rule.ruleId,
                  Version: (rule) => rule.ruleVersion,
                  Title: (rule) => (
                    <>
                      {rule.title}
                      <small>{rule.citations.join("; ")}</small>
                    </>
                  ),
                  Needs: (rule) => rule.neededKinds.join(", "),
                }}
              />
            </Panel>
            <BundleEditor bundle={bundle} onActivated={reload} />
          </>
        )}
      </Query>
    </>
  );
}
