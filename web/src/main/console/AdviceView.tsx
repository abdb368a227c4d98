import {
  createDisputeTest,
  FreshnessNotice,
  RecommendationCard,
  sortBySeverity,
} from "../shared/recommendations";
import type { Schemas } from "../shared/schemas";
import { DecisionAuthor } from "./conflicts";

export function AdviceView({ advice }: { advice: Schemas["Advice"] }) {
  return (
    <>
      <FreshnessNotice advice={advice} />
      {advice.recommendations.length === 0 && <p class="panel">No standing recommendation.</p>}
      {sortBySeverity(advice.recommendations).map((item) => (
        <RecommendationCard
          key={item.ruleId}
          recommendation={item}
          isStale={item.stale}
          isDisputed={createDisputeTest(advice)}
        >
          {item.decision && (
            <DecisionAuthor
              memberId={advice.memberId}
              ruleId={item.ruleId}
              decision={item.decision}
            />
          )}
        </RecommendationCard>
      ))}
    </>
  );
}
