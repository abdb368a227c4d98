import { Panel, Time } from "../shared/components";
import type { Schemas } from "../shared/schemas";
import { BundleEditor } from "./BundleEditor";
import { Query } from "./queries";
import { Table } from "./tables";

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
            <BundleEditor active={{ bundle, activatedAt }} reloadActive={reload} />
          </>
        )}
      </Query>
    </>
  );
}
