import { FactText, Time } from "./components";
import type { Schemas } from "./schemas";

const CHANGE_LABELS = {
  corrected: "Corrected",
  newerResult: "Newer result",
  removed: "No longer applies",
  added: "New",
};

function DatedFact({ fact }: { fact: Schemas["Fact"] }) {
  return (
    <>
      <FactText fact={fact} /> ({fact.validFrom && <Time value={fact.validFrom} />}
      {fact.validTo && (
        <>
          {" "}
          to <Time value={fact.validTo} />
        </>
      )}
      , {fact.sourceId})
    </>
  );
}

/** Lists the facts that changed under a decision, from what to what. */
export function FactChanges({
  changes = [],
  changesOmitted,
  changesUnknown,
}: Schemas["FactChanges"]) {
  if (changesUnknown) {
    return <p>The changed facts are not listed here. The member's history shows them.</p>;
  }
  return changes.length === 0 ? null : (
    <ul class="facts">
      {changes.map((item) => (
        <li key={item}>
          {CHANGE_LABELS[item.change]}: {item.before && <DatedFact fact={item.before} />}
          {item.before && item.after && " → "}
          {item.after && <DatedFact fact={item.after} />}
        </li>
      ))}
      {!!changesOmitted && <li>and {changesOmitted} more</li>}
    </ul>
  );
}
