import { Panel } from "../shared/components";
import type { Schemas } from "../shared/schemas";
import { formatIdentifier, formatIdentifierKey } from "./edits";
import { MatchReview } from "./MatchReview";

/** Lets a steward decide about the unlinked patients that keep rules from being assessed. */
export function ProbableMatches({
  advice,
  onChange,
}: {
  advice: Schemas["Advice"];
  onChange(): void;
}) {
  const { memberId, cannotAssess } = advice;
  const matches = new Map(
    cannotAssess
      .flatMap((rule) => rule.records ?? [])
      .filter((record) => record.reason === "unlinkedPatient")
      .map((record) => [formatIdentifierKey(record), record]),
  );
  return [...matches].map(([key, { sourceId, patientId, display }]) => (
    <Panel key={key} title={`Is ${formatIdentifier({ sourceId, patientId })} this member?`}>
      <p>{display}</p>
      <MatchReview memberId={memberId} other={{ sourceId, patientId }} onDecide={onChange} />
    </Panel>
  ));
}
