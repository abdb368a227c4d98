package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.Cause;
import com.cireda.ledger.core.model.Evaluation;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.timeline.ChartChanges;
import com.cireda.ledger.core.timeline.StoredChart;
import com.cireda.ledger.core.timeline.Timeline;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Why an evaluation is out of date. Apply and as-of reads share this definition. */
public final class Triggers {
  private Triggers() {}

  /** Returns the causes other than facts, which need no chart. */
  public static Set<Cause> listWithoutFacts(
      Evaluation evaluation, Environment environment, Freshness freshness) {
    var causes = EnumSet.noneOf(Cause.class);
    if (evaluation.hasDueAt() && evaluation.getDueAt() <= freshness.systemTime()) {
      causes.add(Cause.TIME);
    }
    if (evaluation.getRulesActivatedAt() != environment.rulesActivatedAt()) {
      causes.add(Cause.RULES);
    }
    // A source falling behind changes no conclusion, so only recovery counts.
    if ((evaluation.getBehindKinds() & ~freshness.behindKindBits()) != 0) {
      causes.add(Cause.SOURCE_RECOVERY);
    }
    return causes;
  }

  /** What an evaluation needs: why it is due, and the chart with its effective, relevant facts. */
  public record Input(Set<Cause> causes, Timeline timeline, List<Fact> relevantFacts) {}

  /** Returns null if {@code evaluation} is current for {@code chart} as of {@code chartTime}. */
  public static @Nullable Input findChanges(
      Evaluation evaluation,
      Environment environment,
      Freshness freshness,
      StoredChart chart,
      long chartTime) {
    Set<Cause> causes = listWithoutFacts(evaluation, environment, freshness);
    Predicate<Fact> isRelevant = environment.rules()::isRelevant;
    if (causes.isEmpty()
        && !ChartChanges.mayDiffer(chart, evaluation.getSystemTime(), chartTime, isRelevant)) {
      return null;
    }
    Timeline timeline = Timeline.of(chart, chartTime);
    List<Fact> facts = timeline.listEffective(isRelevant);
    if (haveFactsChanged(evaluation, facts)) {
      causes.add(Cause.FACTS);
    }
    return causes.isEmpty() ? null : new Input(causes, timeline, facts);
  }

  /**
   * Returns whether the effective, relevant facts differ from those evaluated. A fact enters that
   * set only by arriving, so with no later arrival the set is unchanged exactly when its size is.
   */
  private static boolean haveFactsChanged(Evaluation evaluation, List<Fact> relevantFacts) {
    return relevantFacts.size() != evaluation.getRelevantFactCount()
        || relevantFacts.stream()
            .anyMatch(fact -> fact.getSystemTime() > evaluation.getSystemTime());
  }
}
