import type { ComponentChildren } from "preact";
import { Badge, Notice, Panel, Time } from "./components";
import { formatCount, formatFactName, formatFactValue, formatLabel } from "./format";
import type { Schemas } from "./schemas";

export type SectionName = keyof Schemas["Chart"];
export type ChartGroup = [Schemas["ChartItem"], ...Schemas["ChartItem"][]];

export const SECTION_NAMES: SectionName[] = [
  "medications",
  "allergies",
  "conditions",
  "results",
  "vitals",
];

const TYPE_LABELS: Record<string, [affirmed: string, negated: string]> = {
  medicationOrder: ["Ordered", "Do not give"],
  medicationDispense: ["Last filled", "Not dispensed"],
  medicationStatement: ["Taking", "Not taking"],
  allergy: ["Recorded", "Ruled out"],
  condition: ["Recorded", "Ruled out"],
  claim: ["On a claim", "Ruled out"],
};

export function listGroups({ items }: Schemas["ChartSection"]): ChartGroup[] {
  const groups = new Map<number, ChartGroup>();
  for (const item of items) {
    const earlier = groups.get(item.group);
    groups.set(item.group, earlier ? [...earlier, item] : [item]);
  }
  return [...groups.values()];
}

/** Returns the item that names a group: an order if it has one, because that states the strength. */
export function findSubject(group: ChartGroup): Schemas["ChartItem"] {
  const named = group.filter(({ display }) => display);
  const subject = named.find(({ type }) => type === "medicationOrder") ?? named[0] ?? group[0];
  return { ...subject, negated: false };
}

/** A clinician's later answer replaces their own earlier one. */
export function hasDisagreement(group: ChartGroup): boolean {
  const isDenial = (item: Schemas["ChartItem"]) =>
    item.negated || item.qualifiers?.includes("stopped");
  // A group lists its newest item first.
  const current = group.filter(
    (item) =>
      !item.author ||
      item === group.find(({ author, code }) => author === item.author && code === item.code),
  );
  return current.some(isDenial) && !current.every(isDenial);
}

/** Returns why the absence of an item proves nothing, or empty text. */
export function explainGaps(section: Schemas["ChartSection"], aging?: string | null): string {
  return [
    ...section.staleReasons.map(({ sourceId, kind }) =>
      sourceId ? `The feed ${sourceId} is behind.` : `No ${kind} feed covers this member.`,
    ),
    section.incomplete && "Records that may belong here await review.",
    section.omittedCount > 0 && `It leaves out ${formatCount(section.omittedCount, "record")}.`,
    aging,
  ]
    .filter(Boolean)
    .join(" ");
}

function ItemLine({ item }: { item: Schemas["ChartItem"] }) {
  const isDrug = item.type?.startsWith("medication");
  return (
    <li>
      {TYPE_LABELS[item.type ?? ""]?.[item.negated ? 1 : 0] ?? (item.negated && "Not done")}{" "}
      {!isDrug && <strong>{formatFactValue(item)} </strong>}
      {item.validFrom && <Time value={item.validFrom} />}
      {item.validTo && !item.author && (
        <>
          {" "}
          to <Time value={item.validTo} />
        </>
      )}{" "}
      {item.disputed && <Badge tone="warning">Disputed</Badge>}
      {item.directions && (
        <p>
          <strong>{item.directions}</strong>
        </p>
      )}
      <small>
        {[
          isDrug && item.display,
          isDrug && formatFactValue(item),
          item.prescriber,
          item.author ? `Visit by ${item.author}` : item.sourceId,
        ]
          .filter(Boolean)
          .join(" · ")}
      </small>
    </li>
  );
}

export function ChartPanel(props: {
  name: SectionName;
  section: Schemas["ChartSection"];
  /** Why the section has become stale since it was issued. */
  aging?: string | null;
  renderControls?(group: ChartGroup): ComponentChildren;
}) {
  const gaps = explainGaps(props.section, props.aging);
  // By name, so that a sync does not move a row while the clinician works down the list.
  const groups = listGroups(props.section)
    .map((group) => ({ group, name: formatFactName(findSubject(group)) }))
    .sort((a, b) => a.name.localeCompare(b.name));
  return (
    <Panel title={formatLabel(props.name)}>
      {gaps && (
        <Notice tone="warning">
          <p>
            <strong>This list may be incomplete.</strong> {gaps}
          </p>
        </Notice>
      )}
      {groups.length === 0 && <p class="muted">{gaps ? "Unknown" : "None recorded"}</p>}
      {groups.map(({ group, name }) => (
        <section class="chart-group" key={`${name} ${findSubject(group).code}`} aria-label={name}>
          <div>
            <h3>
              {name} {hasDisagreement(group) && <Badge tone="warning">Sources disagree</Badge>}
            </h3>
            <ul class="facts">
              {group.map((item) => (
                <ItemLine key={item} item={item} />
              ))}
            </ul>
          </div>
          {props.renderControls?.(group)}
        </section>
      ))}
    </Panel>
  );
}
