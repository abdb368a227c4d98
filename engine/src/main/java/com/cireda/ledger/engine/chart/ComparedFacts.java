package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.timeline.ChartChanges;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecommendationVersion;
import com.google.common.collect.Iterables;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/** The facts of a chart with which an explanation compares a version's evidence. */
public final class ComparedFacts {
  private ComparedFacts() {}

  /**
   * Lists as of {@code asOf} the effective revisions of the records that {@code version} cites, and
   * the facts of its rule that arrived after {@code arrivedAfter}.
   */
  public static List<Fact> listFacts(
      StoredChart chart,
      RecommendationVersion version,
      long arrivedAfter,
      long asOf,
      Environment environment) {
    RuleBundle rules = environment.rules();
    var citedKeys = new HashSet<RecordKey>();
    var citedIds = new HashSet<String>();
    for (Fact fact :
        Iterables.concat(version.getSupportingList(), version.getContradictingList())) {
      citedKeys.add(RecordKey.of(fact));
      citedIds.add(fact.getRecordId());
    }
    Predicate<Fact> isRead =
        environment.isEnabled(EngineFeature.EVIDENCE_COMPARED_BY_RULE)
            ? fact -> rules.isReadBy(version.getRuleId(), fact)
            : rules::isRelevant;
    return ChartChanges.selectRecords(
            chart.narrowToRecords(citedIds, arrivedAfter, asOf, rules::isRelevant),
            citedIds,
            arrivedAfter,
            asOf,
            environment.engineVersion())
        .listEffective(fact ->
            citedKeys.contains(RecordKey.of(fact))
                || (fact.getSystemTime() > arrivedAfter && isRead.test(fact)));
  }
}
