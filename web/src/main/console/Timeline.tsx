import { useState } from "preact/hooks";
import { appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { loadJoined, Query } from "./queries";
import { TimelineChart } from "./TimelineChart";
import { FactTable } from "./tables";

type Fact = Schemas["Fact"];

export function formatFactsPath(memberId: string, query: Record<string, string>): string {
  return appendQuery(encodePath`/v1/members/${memberId}/facts`, { ...query, limit: "10000" });
}

/** Returns the facts of all pages, newest arrival first. */
export async function loadFacts(path: string): Promise<Fact[]> {
  const { facts } = await loadJoined<Schemas["FactPage"]>(path);
  return facts.sort((a, b) => b.systemTime.localeCompare(a.systemTime));
}

function formatRevisionKey({ sourceId, patientId, recordId, revision, status }: Fact): string {
  return JSON.stringify([sourceId, patientId, recordId, revision, status]);
}

function FactViews(props: { history: Fact[]; effective: Fact[]; asOf: string }) {
  const [showsHistory, setShowsHistory] = useState(false);
  const effectiveKeys = new Set(props.effective.map(formatRevisionKey));
  const isEffective = (fact: Fact) => effectiveKeys.has(formatRevisionKey(fact));
  return (
    <>
      <TimelineChart history={props.history} isEffective={isEffective} asOf={props.asOf} />
      <label class="choice">
        <input
          type="checkbox"
          checked={showsHistory}
          onChange={() => setShowsHistory(!showsHistory)}
        />
        List every revision, retractions included
      </label>
      <FactTable facts={showsHistory ? props.history : props.effective} isEffective={isEffective} />
    </>
  );
}

export function Timeline(props: { memberId: string; asOf: string; validAt: string }) {
  const { memberId, asOf, validAt } = props;
  const historyPath = formatFactsPath(memberId, { asOf, history: "true" });
  return (
    <Query<[Fact[], Fact[]]>
      path={formatFactsPath(memberId, { asOf, validAt })}
      load={(path) => Promise.all([loadFacts(historyPath), loadFacts(path)])}
    >
      {([history, effective]) => <FactViews history={history} effective={effective} asOf={asOf} />}
    </Query>
  );
}
