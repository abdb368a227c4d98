import { formatCount, formatLabel } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { FindingText, MemberLink, Table } from "./tables";

type RuleChange = Schemas["RuleChange"];

const MAX_LISTED_COUNT = 1000;

/** The effects of a bundle on all members, of which `changes` lists the first. */
export interface RuleEffects {
  counts: Record<NonNullable<RuleChange["effect" | "reopens" | "cannotAssess"]>, number>;
  changes: RuleChange[];
}

export async function sumEffects(
  pages: AsyncIterable<Schemas["RuleChangePage"]>,
): Promise<RuleEffects> {
  const counts = {
    issued: 0,
    reissued: 0,
    withdrawn: 0,
    accepted: 0,
    dismissed: 0,
    deferred: 0,
    none: 0,
    added: 0,
    removed: 0,
  };
  const changes: RuleChange[] = [];
  for await (const page of pages) {
    for (const { effect, reopens, cannotAssess } of page.changes) {
      for (const key of [effect, reopens ?? [], cannotAssess ?? []].flat()) {
        counts[key]++;
      }
    }
    changes.push(...page.changes.slice(0, MAX_LISTED_COUNT - changes.length));
  }
  return { counts, changes };
}

function RecommendationEffects({ counts }: Pick<RuleEffects, "counts">) {
  return counts.issued + counts.withdrawn + counts.reissued === 0 ? (
    <p>No recommendation changes.</p>
  ) : (
    <p>
      Activation issues {formatCount(counts.issued, "recommendation")}, withdraws{" "}
      {counts.withdrawn.toLocaleString()} and reissues {counts.reissued.toLocaleString()}. That
      reopens {formatCount(counts.dismissed, "dismissal")},{" "}
      {formatCount(counts.deferred, "deferral")} and {formatCount(counts.accepted, "acceptance")}.
      Unsynced decisions on a withdrawn or reissued recommendation will conflict.
    </p>
  );
}

export function RulePreview({ counts, changes }: RuleEffects) {
  return (
    <>
      <RecommendationEffects counts={counts} />
      <p>
        Activation adds {formatCount(counts.added, "“cannot assess” flag")} and removes{" "}
        {counts.removed.toLocaleString()}.
        {changes.length === MAX_LISTED_COUNT &&
          ` The first ${MAX_LISTED_COUNT} changes are listed.`}
      </p>
      {changes.length > 0 && (
        <Table
          rows={changes}
          columns={{
            Member: (change) => <MemberLink memberId={change.memberId} />,
            Rule: (change) => change.ruleId,
            Effect: ({ effect, reopens }) =>
              formatLabel(effect) + (reopens ? `, no longer ${reopens}` : ""),
            "Cannot assess": ({ cannotAssess }) => formatLabel(cannotAssess ?? "unchanged"),
            Before: (change) => <FindingText finding={change.before} />,
            After: (change) => <FindingText finding={change.after} />,
          }}
        />
      )}
    </>
  );
}
