import { useState } from "preact/hooks";
import { Notice, Panel } from "../shared/components";
import { findOtherSide, formatMatchRoute, type OtherSide } from "./candidates";
import { type MatchDecision, MatchReview } from "./MatchReview";
import { formatRoute, type Route } from "./routes";
import { MemberLink } from "./tables";

function Review({ memberId, other }: { memberId: string; other: OtherSide }) {
  const [decision, setDecision] = useState<MatchDecision>();
  const isMerge = "otherMemberId" in other;
  if (decision) {
    const joined = isMerge ? "Merged into" : "Linked to";
    return (
      <Notice tone="success">
        <span>
          {decision === "same" ? joined : "Recorded as another person than"} member{" "}
          <MemberLink memberId={memberId} />.{" "}
          <a href={formatRoute("patients")}>Back to the candidates</a>
        </span>
      </Notice>
    );
  }
  return (
    <Panel title="Comparison">
      {isMerge && (
        <a href={formatMatchRoute(other.otherMemberId, { otherMemberId: memberId })}>
          Keep the other member instead
        </a>
      )}
      <MatchReview memberId={memberId} other={other} onDecide={setDecision} />
    </Panel>
  );
}

export function MatchPage(route: Route) {
  const other = findOtherSide(route);
  return (
    <>
      <h1>Are these one person?</h1>
      {other ? (
        <Review key={JSON.stringify(other)} memberId={route.id} other={other} />
      ) : (
        <a href={formatRoute("patients")}>Select a candidate</a>
      )}
    </>
  );
}
