package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.DAY;
import static com.cireda.ledger.engine.rules.FactNotation.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.evaluation.DryRun;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Source;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recommendation that stands while its rule is unknown. */
class StandingRecommendationTest {
  private MemberState state = MemberState.getDefaultInstance();
  private final Map<String, RecommendationVersion> standing = new HashMap<>();

  /** The second evaluation is 20 days after the first. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # The fill has expired.
          d fill rx:860975 50; e lab loinc:33914-3 2 value=22 | u fill local:1 0 | 1 critical +e +d
          d fill rx:860975 50; e lab loinc:33914-3 2 value=22 | u fill local:1 0; n lab loinc:33914-3 9 value=50 | 2 critical +e +d -n
          d fill rx:860975 50; e lab loinc:33914-3 2 value=22 | u fill local:1 0; e lab loinc:33914-3 2 value=50 | 2 critical +e +d -e
          d fill rx:860975 50; e lab loinc:33914-3 2 value=22 | behind=lab; n statement rx:860975 1 negated | 2 critical +e +d -n
          # The order has ended.
          d order rx:860975 9 to=-5; e lab loinc:33914-3 2 value=40 | behind=clinic; n statement rx:860975 1 negated | 2 warning +e +d -n
          d order rx:860975 9 to=-5; e lab loinc:33914-3 2 value=40 | behind=clinic; f lab loinc:33914-3 1 value=20 | 2 critical +f +d
          # The author has ended their statement.
          t/1 statement rx:860975 9 author=nurse; e lab loinc:33914-3 2 value=40 | behind=clinic; t/2 statement rx:860975 1 negated author=nurse | 2 warning +e +t/1 -t/2
          # The result has left its window.
          d order rx:860975 9; e lab loinc:33914-3 360 value=22 | behind=lab; n statement rx:860975 1 negated | 2 critical +e +d -n
          # A later result does not fire the rule.
          d order rx:860975 9; e lab loinc:33914-3 5 value=22 | f lab loinc:33914-3 1 value=<60 | 2 critical +e +d -f
          d order rx:860975 9; e lab loinc:33914-3 5 value=22 | f lab loinc:33914-3 2 value=90; u lab local:1 1 value=20 | 2 critical +e +d -f
          """)
  void gainsNewEvidence(String chart, String added, String expected) {
    evaluateMember(FactNotation.parseInput(chart), NOW);
    evaluateMember(FactNotation.parseInput(chart + ";" + added), NOW + 20 * DAY);

    RecommendationVersion version = standing.get("metformin-renal");
    var finding =
        new RuleOutcome.Fires(
            version.getSeverity(),
            "",
            version.getSupportingList(),
            version.getContradictingList(),
            List.of());
    assertThat(version.getVersion() + " " + FactNotation.formatOutcome(finding))
        .isEqualTo(expected);
  }

  /** The fill j has a statin and a diabetes drug. Only the diabetes drugs have a gap at first. */
  @ParameterizedTest
  @CsvSource({
    "'behind=pharmacy', 'j,m'",
    "'behind=pharmacy; n fill rx:6809 -29 supply=1', 'j,m,n'",
    "'born=1966-06-15', 'j,m,s,t'"
  })
  void aFillOfTwoClassesEstablishesNoFurtherGap(String added, String expectedRecordIds) {
    String chart =
        "j fill rx:593411 90 supply=30 also=rx:36567 qualifier=mixture; m fill rx:6809 20 supply=7;"
            + " s fill rx:36567 60 supply=30; t fill rx:36567 30 supply=30";
    evaluateMember(FactNotation.parseInput(chart), NOW);
    evaluateMember(FactNotation.parseInput(chart + ";" + added), NOW + 30 * DAY);

    assertThat(standing.get("refill-gap").getSupportingList())
        .map(Fact::getRecordId)
        .containsExactlyInAnyOrder(expectedRecordIds.split(",", -1));
  }

  /** The ledger relies on this when it does not evaluate the members of a silent source. */
  @Test
  void aSourceFallingBehindChangesNoVersion() {
    for (int seed = 0; seed < Integer.getInteger("standing.seedCount", 500); seed++) {
      state = MemberState.getDefaultInstance();
      var random = new Random(seed);
      RuleInput chart = RandomCharts.generateInput(random, 40);
      long laterTime = NOW + random.nextInt(120) * DAY;
      evaluateMember(selectInput(chart, 30, Set.of()), NOW);
      evaluateMember(selectInput(chart, 40, chart.behindKinds()), laterTime);
      var expected = Map.copyOf(standing);

      evaluateMember(selectInput(chart, 40, EnumSet.allOf(Source.Kind.class)), laterTime);

      assertThat(standing).as("seed %d", seed).containsExactlyInAnyOrderEntriesOf(expected);
    }
  }

  private static RuleInput selectInput(
      RuleInput input, int factCount, Set<Source.Kind> behindKinds) {
    return new RuleInput(
        input.demographics(),
        input.facts().subList(0, factCount),
        NOW,
        behindKinds,
        _ -> List.of());
  }

  private void evaluateMember(RuleInput input, long systemTime) {
    var environment = new Environment(new TreeMap<>(), BUNDLED, 1, EngineFeature.LATEST_VERSION);
    for (Source.Kind kind : EnumSet.range(Source.Kind.LAB, Source.Kind.HOME)) {
      if (!input.behindKinds().contains(kind)) {
        environment =
            environment.withSource(
                Source.newBuilder()
                    .setSourceId(kind.name())
                    .setKind(kind)
                    .setWatermark(systemTime)
                    .build());
      }
    }
    var block = ChartBlock.newBuilder().setSystemTime(NOW).addAllFacts(input.facts());
    EvaluationResult result =
        DryRun.evaluateMember(
            environment,
            systemTime,
            Member.newBuilder().setDemographics(input.demographics()).build(),
            state,
            Timeline.ofBlocks(List.of(block.build()), _ -> true, EngineFeature.LATEST_VERSION),
            recommendation -> standing.get(recommendation.getRuleId()));
    MemberState.Builder stamped = result.getState().toBuilder();
    stamped.getEvaluationBuilder().setSystemTime(systemTime);
    state = stamped.build();
    result.getVersionsList().forEach(version -> standing.put(version.getRuleId(), version));
    standing.keySet().removeIf(ruleId -> Recommendations.findStanding(state, ruleId) == null);
  }
}
