import { useState } from "preact/hooks";
import { appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { type Edit, indexLinks } from "./edits";
import { loadJoined, Query } from "./queries";
import { TimelineChart } from "./TimelineChart";
import { FactTable, type MemberFact } from "./tables";

type Fact = Schemas["Fact"];

/** Returns the facts of all pages, the latest to join the member first. */
export async function loadFacts(
  memberId: string,
  query: Record<string, string>,
  edits: Edit[],
): Promise<MemberFact[]> {
  const { facts } = await loadJoined<Schemas["FactPage"]>(
    appendQuery(encodePath`/v1/members/${memberId}/facts`, { ...query, limit: "10000" }),
  );
  const findLink = indexLinks(edits);
  return facts
    .map((fact) => {
      const linkedAt = findLink(fact)?.systemTime ?? "";
      return {
        ...fact,
        joinedAt: linkedAt.localeCompare(fact.systemTime) > 0 ? linkedAt : fact.systemTime,
      };
    })
    .sort(
      (a, b) => b.joinedAt.localeCompare(a.joinedAt) || b.systemTime.localeCompare(a.systemTime),
    );
}

/** Variants of one revision can differ in any stored field, so the key omits only computed ones. */
function formatVariantKey(fact: Fact): string {
  return JSON.stringify({
    ...fact,
    contradicted: undefined,
    codeName: undefined,
    joinedAt: undefined,
  });
}

function FactViews(props: { history: MemberFact[]; effective: MemberFact[]; asOf: string }) {
  const [showsHistory, setShowsHistory] = useState(false);
  const effectiveKeys = new Set(props.effective.map(formatVariantKey));
  const isEffective = (fact: Fact) => effectiveKeys.has(formatVariantKey(fact));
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

export function Timeline(props: {
  memberId: string;
  asOf: string;
  validAt: string;
  edits: Edit[];
}) {
  const { memberId, asOf, validAt, edits } = props;
  return (
    <Query
      path={`${asOf} ${validAt}`}
      load={() =>
        Promise.all([
          loadFacts(memberId, { asOf, history: "true" }, edits),
          loadFacts(memberId, { asOf, validAt }, edits),
        ])
      }
    >
      {([history, effective]) => <FactViews history={history} effective={effective} asOf={asOf} />}
    </Query>
  );
}
