package com.cireda.ledger.engine.rules;

import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Repeats the revision of a standing finding until its supporting facts are stable. A newly cited
 * fact can support a further clause, which would otherwise make a version at the next evaluation.
 */
public final class StandingFindings {
  private static final int MAX_REPEAT_COUNT = 4;

  private StandingFindings() {}

  /** Continues from {@code revised}, and passes each assessment to {@code listener}. */
  public static RuleOutcome.Fires stabilizeFinding(
      RuleBundle bundle,
      int ruleIndex,
      RuleOutcome.Fires standing,
      RuleOutcome.Fires revised,
      Function<RuleOutcome.Fires, RuleInput> inputFactory,
      Consumer<Assessment> listener) {
    RuleOutcome.Fires current = revised;
    for (int count = 0; count < MAX_REPEAT_COUNT && !hasSameSupport(standing, current); count++) {
      RuleInput input = inputFactory.apply(current);
      Assessment assessment = bundle.evaluateFactsInHand(ruleIndex, input, current);
      listener.accept(assessment);
      if (!(assessment.outcomes().getFirst() instanceof RuleOutcome.Fires)) {
        assessment = bundle.evaluateStanding(ruleIndex, input, current, true);
        listener.accept(assessment);
      }
      if (!(assessment.outcomes().getFirst() instanceof RuleOutcome.Fires next)
          || hasSameSupport(current, next)) {
        break;
      }
      current = next;
    }
    return current;
  }

  private static boolean hasSameSupport(RuleOutcome.Fires first, RuleOutcome.Fires second) {
    return Set.copyOf(first.supporting()).equals(Set.copyOf(second.supporting()));
  }
}
