import { formatCount, formatLabel } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { FindingText, MemberLink, Table } from "./tables";

type RuleChange = Schemas["RuleChange"];

const MAX_LISTED_COUNT = 1000;

/** The effects of a bundle on all members, of which `changes` lists the most important. */
export interface RuleEffects {
  counts: Record<NonNullable<RuleChange["effect" | "reopens" | "cannotAssess"]>, number>;
  /** How many reissued recommendations get another severity. */
  severityChangeCount: number;
  changes: RuleChange[];
}

function changesSeverity({ before, after }: RuleChange): boolean {
  return !!before && !!after && before.severity !== after.severity;
}

/** Changes of severity come first, and reissues of an equal finding last. */
function rankChange(change: RuleChange): number {
  if (changesSeverity(change)) {
    return 0;
  }
  return change.effect === "reissued" &&
    !change.reopens &&
    !change.cannotAssess &&
    change.before?.summary === change.after?.summary
    ? 2
    : 1;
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
  let changes: RuleChange[] = [];
  let severityChangeCount = 0;
  for await (const page of pages) {
    for (const { effect, reopens, cannotAssess } of page.changes) {
      for (const key of [effect, reopens ?? [], cannotAssess ?? []].flat()) {
        counts[key]++;
      }
    }
    severityChangeCount += page.changes.filter(changesSeverity).length;
    changes = [...changes, ...page.changes]
      .sort((a, b) => rankChange(a) - rankChange(b))
      .slice(0, MAX_LISTED_COUNT);
  }
  return { counts, severityChangeCount, changes };
}

type Bundle = Pick<Schemas["ActiveRules"], "rules" | "bundle">;

/** Lists the rules that differ. The server accepts a changed rule only with a higher version. */
export function RuleDifferences({ before, after }: { before: Bundle; after: Bundle }) {
  const findVersion = ({ rules }: Bundle, ruleId: string) =>
    rules.find((rule) => rule.ruleId === ruleId)?.ruleVersion;
  const titles = new Map(
    [...before.rules, ...after.rules].map((rule) => [rule.ruleId, rule.title]),
  );
  const lines = [...titles].flatMap(([ruleId, title]) => {
    const [from, to] = [findVersion(before, ruleId), findVersion(after, ruleId)];
    if (from === to) {
      return [];
    }
    if (to === undefined) {
      return `Removes ${ruleId} (${title}). No member is checked for it any more.`;
    }
    return from === undefined
      ? `Adds ${ruleId} (${title}).`
      : `Changes ${ruleId} (${title}) from version ${from} to ${to}.`;
  });
  if (lines.length === 0) {
    lines.push(
      before.bundle === after.bundle
        ? "This is the active bundle."
        : "The text differs, but no rule is added, removed or changed.",
    );
  }
  return (
    <ul class="facts">
      {lines.map((line) => (
        <li key={line}>
          <strong>{line}</strong>
        </li>
      ))}
    </ul>
  );
}

function RecommendationEffects({ counts }: Pick<RuleEffects, "counts">) {
  return counts.issued + counts.withdrawn + counts.reissued === 0 ? (
    <p>No recommendation changes today.</p>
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

export function RulePreview({ counts, severityChangeCount, changes }: RuleEffects) {
  return (
    <>
      <RecommendationEffects counts={counts} />
      {severityChangeCount > 0 && (
        <p>
          <strong>
            The severity of {formatCount(severityChangeCount, "recommendation")} changes.
          </strong>
        </p>
      )}
      <p>
        Activation adds {formatCount(counts.added, "“cannot assess” flag")} and removes{" "}
        {counts.removed.toLocaleString()}.
        {changes.length === MAX_LISTED_COUNT &&
          ` The first ${MAX_LISTED_COUNT} changes are listed.`}
      </p>
      {changes.length > 0 && <RuleChangeTable changes={changes} showsMembers />}
    </>
  );
}

export function RuleChangeTable({
  changes,
  showsMembers,
}: {
  changes: RuleChange[];
  showsMembers?: boolean;
}) {
  return (
    <Table<RuleChange>
      rows={changes}
      columns={{
        ...(showsMembers && { Member: (change) => <MemberLink memberId={change.memberId} /> }),
        Rule: (change) => change.ruleId,
        Effect: ({ effect, reopens }) =>
          formatLabel(effect) + (reopens ? `, no longer ${reopens}` : ""),
        "Cannot assess": ({ cannotAssess }) => formatLabel(cannotAssess ?? "unchanged"),
        Before: (change) => <FindingText finding={change.before} />,
        After: (change) => <FindingText finding={change.after} />,
      }}
    />
  );
}
