import { Badge, Choice, Form, Notice, Time } from "../shared/components";
import { explainStaleReason, formatDuration, formatLabel } from "../shared/format";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { PagedQuery } from "./queries";
import { navigateTo, type Route } from "./routes";
import { FindingText, MemberLink, Table } from "./tables";

const DEFAULT_FILTER = { severity: "critical", disposition: "open", delivered: "false" };

function explainStaleness({
  staleReasons = [],
}: Pick<Schemas["WorklistPage"], "staleReasons">): string {
  return staleReasons.map(explainStaleReason).join(" ");
}

export function WorklistPage({ getParameter }: Route) {
  const readFilter = (getText: (name: string) => string) =>
    Object.entries(DEFAULT_FILTER).map(([name, value]) => [name, getText(name) || value]);
  const filter = Object.fromEntries(readFilter(getParameter));
  const query = Object.fromEntries(readFilter(getParameter).filter(([, value]) => value !== "any"));
  return (
    <>
      <h1>Worklist</h1>
      <p class="muted">
        Standing recommendations, longest waiting first. No tablet holds an undelivered one for a
        visit: schedule one, or call the clinician.
      </p>
      <div class="panel">
        <Form
          key={JSON.stringify(filter)}
          onSubmit={({ getText }) =>
            navigateTo("worklist", "", Object.fromEntries(readFilter(getText)))
          }
        >
          <Choice
            name="severity"
            value={filter.severity}
            options={["critical", "warning", "info", "any"]}
          />
          <Choice
            name="disposition"
            value={filter.disposition}
            options={["open", "accepted", "dismissed", "deferred", "any"]}
          />
          <Choice
            name="delivered"
            value={filter.delivered}
            options={["false", "true", "any"]}
            labels={{ false: "No", true: "Yes" }}
          />
          <button type="submit">Filter</button>
        </Form>
        <PagedQuery<Schemas["WorklistPage"]>
          path={appendQuery("/v1/recommendations", { ...query, limit: "50" })}
        >
          {(pages) => (
            <>
              {pages[0]?.stale && (
                <Notice tone="warning">
                  <p>
                    <strong>This list may be incomplete.</strong> {explainStaleness(pages[0])}
                  </p>
                </Notice>
              )}
              <Table
                rows={pages.flatMap(({ recommendations, asOf }) =>
                  recommendations.map((item) => ({ ...item, asOf })),
                )}
                emptyText="No such recommendation."
                columns={{
                  Member: (item) => <MemberLink memberId={item.memberId} name={item.memberName} />,
                  Recommendation: (item) => <FindingText finding={item} />,
                  "Waiting since": ({ systemTime, waitingSince = systemTime, asOf }) => (
                    <>
                      {formatDuration(Date.parse(asOf) - Date.parse(waitingSince))} ago
                      <small>
                        <Time value={waitingSince} />
                      </small>
                    </>
                  ),
                  Status: ({ disposition, delivered, stale, staleReasons }) => (
                    <>
                      {formatLabel(disposition)}{" "}
                      {!delivered && <Badge tone="warning">Undelivered</Badge>}{" "}
                      {stale && <Badge tone="warning">Stale</Badge>}
                      {stale && <small>{explainStaleness({ staleReasons })}</small>}
                    </>
                  ),
                }}
              />
            </>
          )}
        </PagedQuery>
      </div>
    </>
  );
}
