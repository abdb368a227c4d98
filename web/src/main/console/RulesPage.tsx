import { Panel, Time } from "../shared/components";
import type { Schemas } from "../shared/schemas";
import { BundleEditor } from "./BundleEditor";
import { Query } from "./queries";
import { hasPermission } from "./session";
import { Table } from "./tables";

export function RulesPage() {
  return (
    <>
      <h1>Rules</h1>
      <Query<Schemas["ActiveRules"]> path="/v1/rules">
        {(active, reload) => (
          <>
            <Panel title="Active rules">
              <p class="muted">
                Activated <Time value={active.activatedAt} />. The bundled rules need clinical
                review before use with patients.
              </p>
              <Table
                rows={active.rules}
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
            {hasPermission("changeRules") ? (
              <BundleEditor active={active} reloadActive={reload} />
            ) : (
              <Panel title="Bundle (YAML)">
                <pre>{active.bundle}</pre>
              </Panel>
            )}
          </>
        )}
      </Query>
    </>
  );
}
