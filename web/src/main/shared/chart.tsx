import type { ComponentChildren } from "preact";
import { Badge, ConfidentialityBadge, Notice, Panel, Time } from "./components";
import {
  explainStaleReason,
  findDisplay,
  formatCount,
  formatFactName,
  formatFactValue,
  formatLabel,
} from "./format";
import { NoticeSlot } from "./NoticeTray";
import { StartTime } from "./recommendations";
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

const DRUG_SYSTEM = /rxnorm$|ndc$/i;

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

function isDenial(item: Schemas["ChartItem"]): boolean {
  return !!item.negated || !!item.qualifiers?.includes("stopped");
}

function isOrder({ type }: Schemas["ChartItem"]): boolean {
  return type === "medicationOrder";
}

function hasUnknownSupply(item: Schemas["ChartItem"]): boolean {
  return item.type === "medicationDispense" && !item.daysSupply && !item.validTo && !isDenial(item);
}

/** Returns all of `items` if none is preferred. */
function selectPreferred(
  items: Schemas["ChartItem"][],
  isPreferred: (item: Schemas["ChartItem"]) => unknown,
): Schemas["ChartItem"][] {
  return items.some(isPreferred) ? items.filter(isPreferred) : items;
}

/** Whether `fact` has RxNorm or NDC as its system, but a word or filler digits as its code. */
function hasPlaceholderDrugCode({ system = "", code = "" }: Partial<Schemas["Fact"]>): boolean {
  return (
    DRUG_SYSTEM.test(system) &&
    (!/^\d/.test(code) || /^[0-]+$/.test(code) || (/ndc$/i.test(system) && /^[9-]+$/.test(code)))
  );
}

/** A local code or a placeholder can stand for several subjects, which only their names tell apart. */
export function hasSameSubject(
  first: Partial<Schemas["Fact"]>,
  second: Partial<Schemas["Fact"]>,
): boolean {
  const formatName = (fact: Partial<Schemas["Fact"]>) =>
    formatFactName({ ...fact, negated: false }).toLowerCase();
  const isDrugCode = DRUG_SYSTEM.test(first.system ?? "") && !hasPlaceholderDrugCode(first);
  return (
    first.system === second.system &&
    first.code === second.code &&
    (isDrugCode || formatName(first) === formatName(second))
  );
}

/**
 * Lists the items that name a group, one for each current product. Orders go first, because they
 * state the strength.
 */
function listSubjects(group: ChartGroup): ChartGroup {
  const current = selectPreferred(
    selectPreferred(group, (item) => !isDenial(item)),
    ({ author }) => !author,
  );
  const named = selectPreferred(selectPreferred(current, findDisplay), isOrder);
  // An order without a display is still a product, unless a fill must name the group.
  const [first = group[0], ...others] = [
    ...named,
    ...(named.some(isOrder) ? current.filter(isOrder) : []),
  ].filter(
    (item, index, items) => items.findIndex((other) => isSameProduct(item, other)) === index,
  );
  return first.type?.startsWith("medication") && !isDenial(first) ? [first, ...others] : [first];
}

/** The fills of one product have many package codes, so only a display tells fills apart. */
function isSameProduct(first: Schemas["ChartItem"], second: Schemas["ChartItem"]): boolean {
  const display = findDisplay(first)?.toLowerCase();
  const areOrders = [first, second].every(isOrder);
  return (
    (first.code === second.code && !hasPlaceholderDrugCode(first)) ||
    (display === findDisplay(second)?.toLowerCase() && (!!display || !areOrders))
  );
}

export function findSubject(group: ChartGroup): Schemas["ChartItem"] {
  return { ...listSubjects(group)[0], negated: false };
}

/** Splits a drug's group if several of its products are current, so that an answer names one. */
export function listProducts(group: ChartGroup): ChartGroup[] {
  const subjects = listSubjects(group);
  return subjects.length === 1
    ? [group]
    : subjects.map((subject) => [
        subject,
        ...group.filter((item) => item !== subject && isSameProduct(item, subject)),
      ]);
}

/** Under a generic code, only another coding names an allergen. */
function listNames(item: Schemas["ChartItem"]): string[] {
  const others =
    item.type === "allergy" || item.qualifiers?.includes("mixture") ? item.otherCodings : [];
  const names = [
    formatFactName({ ...item, negated: false }),
    ...(others ?? []).flatMap(({ display }) => display ?? []),
  ];
  return names.filter(
    (name, index) =>
      !names.slice(0, index).some((earlier) => earlier.toLowerCase().includes(name.toLowerCase())),
  );
}

export function formatGroupName(group: ChartGroup): string {
  const names = listSubjects(group).map((subject) => listNames(subject).join(": "));
  return [...new Set(names)].join(" and ");
}

/** Without a display, only the code tells a product from the others of its group. */
export function formatProductName(product: ChartGroup): string {
  const subject = findSubject(product);
  const name = formatGroupName(product);
  return findDisplay(subject) ? name : `${name} (code ${subject.code})`;
}

/** A clinician's later answer replaces their own earlier one. */
export function hasDisagreement(group: ChartGroup): boolean {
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
    ...section.staleReasons.map(explainStaleReason),
    section.incomplete && "Records that may belong here await review.",
    section.omittedCount > 0 && `It leaves out ${formatCount(section.omittedCount, "record")}.`,
    aging,
  ]
    .filter(Boolean)
    .join(" ");
}

function ItemLine(props: {
  item: Schemas["ChartItem"];
  groupName: string;
  namesProduct: boolean;
  isRetracted: boolean;
}) {
  const { item, groupName } = props;
  const isDrug = item.type?.startsWith("medication");
  return (
    <li>
      {TYPE_LABELS[item.type ?? ""]?.[item.negated ? 1 : 0] ?? (item.negated && "Not done")}{" "}
      {!isDrug && <strong>{formatFactValue(item)} </strong>}
      <StartTime fact={item} />
      {item.validTo && !item.author && (
        <>
          {" "}
          to <Time value={item.validTo} />
        </>
      )}{" "}
      <ConfidentialityBadge fact={item} />
      {item.disputed && <Badge tone="warning">Disputed</Badge>}
      {props.isRetracted && <Badge tone="info">Retracted, waiting to sync</Badge>}
      {item.directions && (
        <p>
          <strong>{item.directions}</strong>
        </p>
      )}
      {item.details && <p>{item.details}</p>}
      <small>
        {[
          isDrug
            ? props.namesProduct
              ? formatProductName([item])
              : findDisplay(item)
            : (item.display || item.otherCodings) &&
              listNames(item)
                .filter((name) => !groupName.includes(name))
                .join(": "),
          isDrug && formatFactValue(item),
          hasUnknownSupply(item) && "supply unknown, so it may have run out",
          item.prescriber,
          item.author ? `Visit by ${item.author}` : item.sourceId,
        ]
          .filter(Boolean)
          .join(" · ")}
      </small>
    </li>
  );
}

/** Lists a diastolic pressure directly after the systolic one. */
function getSortKey(groupName: string): string {
  return groupName.replace(/diastolic(.*)/i, "systolic$1 2");
}

export function ChartPanel(props: {
  name: SectionName;
  section: Schemas["ChartSection"];
  /** Why the section has become stale since it was issued. */
  aging?: string | null;
  /** Whether the reader has retracted `item` since the chart was issued. */
  isRetracted?(item: Schemas["ChartItem"]): boolean;
  renderControls?(group: ChartGroup): ComponentChildren;
  /** Whether the controls of `group` show all of `item`, which then needs no line. */
  isShownByControls?(item: Schemas["ChartItem"], group: ChartGroup): boolean;
}) {
  const gaps = explainGaps(props.section, props.aging);
  // By name, so that a sync does not move a row while the clinician works down the list.
  const groups = listGroups(props.section)
    .map((group) => ({ group, name: formatGroupName(group), products: listProducts(group) }))
    .sort((a, b) => getSortKey(a.name).localeCompare(getSortKey(b.name)));
  return (
    <Panel title={formatLabel(props.name)}>
      <NoticeSlot label={formatLabel(props.name)}>
        {gaps && (
          <Notice tone="warning">
            <p>
              <strong>This list may be incomplete.</strong> {gaps}
            </p>
          </Notice>
        )}
      </NoticeSlot>
      {groups.length === 0 && <p class="muted">{gaps ? "Unknown" : "None recorded"}</p>}
      {groups.map(({ group, name, products }) => (
        <section class="chart-group" key={`${name} ${findSubject(group).code}`} aria-label={name}>
          <div>
            <h3>
              {name} {hasDisagreement(group) && <Badge tone="warning">Sources disagree</Badge>}
              {group.every(isDenial) &&
                group.every(({ type }) => type !== "lab" && type !== "vital") && (
                  <Badge>Not current</Badge>
                )}
            </h3>
            <ul class="facts">
              {group
                .filter(
                  (item) =>
                    !props.isShownByControls?.(
                      item,
                      products.find((product) => product.includes(item)) ?? group,
                    ),
                )
                .map((item) => (
                  <ItemLine
                    key={item}
                    item={item}
                    groupName={name}
                    isRetracted={!!props.isRetracted?.(item)}
                    namesProduct={
                      products.length > 1 ||
                      (isOrder(item) && item.code !== findSubject(group).code)
                    }
                  />
                ))}
            </ul>
          </div>
          {products.length === 1
            ? props.renderControls?.(group)
            : props.renderControls && (
                <div>
                  {products.map((product) => (
                    <fieldset key={product[0].code}>
                      <legend>{formatProductName(product)}</legend>
                      {props.renderControls?.(product)}
                    </fieldset>
                  ))}
                </div>
              )}
        </section>
      ))}
    </Panel>
  );
}
