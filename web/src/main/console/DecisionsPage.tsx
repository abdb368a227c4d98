import { Choice, Field, Form, Notice, Panel, Time } from "../shared/components";
import { DISMISSAL_REASONS, formatLabel } from "../shared/format";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { DownloadButton } from "./DownloadButton";
import { Query } from "./queries";
import { navigateTo, type Route } from "./routes";
import { callApi } from "./session";
import { Table } from "./tables";

type Row = Schemas["DecisionRow"];

const OUTCOMES = ["accepted", "dismissed", "deferred", "conflicts"] as const;
const PARAMETER_NAMES = ["period", "from", "to"];

function sumCounts(rows: Row[], columns: readonly string[] = OUTCOMES): number {
  return rows
    .flatMap((row) => columns.map((column) => Number(row[column as keyof Row])))
    .reduce((sum, count) => sum + count, 0);
}

/** A conflict was not applied, and its kind is not counted. */
function formatDismissalRate(rows: Row[]): string {
  const appliedCount = sumCounts(rows, ["accepted", "dismissed", "deferred"]);
  return appliedCount === 0
    ? "None applied"
    : `${Math.round((100 * sumCounts(rows, ["dismissed"])) / appliedCount)}% of applied`;
}

function StackedBar({ rows, maxCount }: { rows: Row[]; maxCount: number }) {
  return (
    <svg
      class="stacked-bar"
      viewBox={`0 0 ${maxCount} 1`}
      preserveAspectRatio="none"
      aria-hidden="true"
    >
      {OUTCOMES.map((outcome, index) => (
        <rect
          key={outcome}
          class={outcome}
          x={sumCounts(rows, OUTCOMES.slice(0, index))}
          width={sumCounts(rows, [outcome])}
          height={1}
        />
      ))}
    </svg>
  );
}

function DecisionChart({ rows, groupBy }: { rows: Row[]; groupBy: "ruleId" | "period" }) {
  const groups = [...new Set(rows.map((row) => row[groupBy]))]
    .sort()
    .map((name) => ({ name, rows: rows.filter((row) => row[groupBy] === name) }));
  const maxCount = Math.max(...groups.map((group) => sumCounts(group.rows)));
  return (
    <Table
      rows={groups}
      emptyText="No decisions in these periods."
      columns={{
        [groupBy === "ruleId" ? "Rule" : "Period from"]: ({ name }) =>
          groupBy === "ruleId" ? formatLabel(name) : name,
        Decisions: (group) => (
          <>
            <StackedBar rows={group.rows} maxCount={maxCount} />
            <small class="row">
              {OUTCOMES.map((outcome) => (
                <span key={outcome} class={outcome}>
                  {formatLabel(outcome)} {sumCounts(group.rows, [outcome]).toLocaleString()}
                </span>
              ))}
            </small>
          </>
        ),
        Dismissed: (group) => (
          <>
            {formatDismissalRate(group.rows)}
            {[...DISMISSAL_REASONS].map(
              ([code, label]) =>
                sumCounts(group.rows, [code]) > 0 && (
                  <small key={code}>
                    {label}: {sumCounts(group.rows, [code])}
                  </small>
                ),
            )}
          </>
        ),
      }}
    />
  );
}

export function DecisionsPage({ getParameter }: Route) {
  const readQuery = (getText: (name: string) => string) =>
    Object.fromEntries(PARAMETER_NAMES.map((name) => [name, getText(name)]));
  const { timeZone } = Intl.DateTimeFormat().resolvedOptions();
  const query = { ...readQuery(getParameter), timeZone };
  const path = "/v1/reports/decisions";
  return (
    <>
      <h1>Decisions</h1>
      <p class="muted">
        By the time of their sync, in {timeZone}. Without dates, the last 12 periods. A date stands
        for its whole period.
      </p>
      <Form
        key={JSON.stringify(query)}
        onSubmit={({ getText }) => navigateTo("decisions", "", readQuery(getText))}
      >
        <Choice name="period" value={getParameter("period")} options={["day", "week", "month"]} />
        <Field label="From" name="from" type="date" defaultValue={getParameter("from")} />
        <Field label="To" name="to" type="date" defaultValue={getParameter("to")} />
        <button type="submit">Show</button>
      </Form>
      <Query<Schemas["DecisionReport"]> path={appendQuery(path, query)}>
        {({ rows, asOf, countedFrom }) => (
          <>
            {countedFrom && (
              <Notice tone="warning">
                <p>
                  Decisions before the upgrade of <Time value={countedFrom} /> are not counted.
                </p>
              </Notice>
            )}
            <Panel title="Per rule">
              <DecisionChart rows={rows} groupBy="ruleId" />
            </Panel>
            <Panel title="Per period">
              <DecisionChart rows={rows} groupBy="period" />
            </Panel>
            <DownloadButton
              label="Download CSV"
              fileName="decisions.csv"
              loadText={() => callApi<string>(appendQuery(path, { ...query, asOf, format: "csv" }))}
            />
          </>
        )}
      </Query>
    </>
  );
}
