package com.cireda.ledger.service.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.service.transaction.Principal;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.1.0 stored more weights than an evaluation loads, and further facts after them. */
class OversizeChartUpgradeTest {
  private static final int DISPLAY_BYTES = 16_000;

  @Test
  void factsPastTheLimitsStillDecideRecommendations() throws IOException {
    var scenario = new ScenarioLedger(1, BundleUpgradeTest.readRules("0.1.0"));
    scenario.enrollMember("m");
    scenario.ingestFacts(
        "m",
        "d order rx:860975 90; o lab loinc:33914-3 200 value=40; h condition icd:I50.9 90;"
            + " l order rx:314076 90; k lab loinc:2823-3 3 value=6.8");
    ingestOldWeights(scenario);
    scenario.ingestFacts(
        "m",
        "e lab loinc:33914-3 2 value=24; k lab loinc:2823-3 3 retracted revision=2;"
            + " a vital loinc:29463-7 2 value=80 unit=kg; b vital loinc:29463-7 1 value=84 unit=kg");
    assertThat(scenario.formatStanding("m", "heart-failure-weight"))
        .isEqualTo("1 warning +b +h +a");

    BundleUpgradeTest.upgradeCluster(scenario);

    assertThat(scenario.formatStanding("m", "metformin-renal")).isEqualTo("2 critical +e +d");
    assertThat(scenario.formatStanding("m", "hyperkalemia-raas")).isEqualTo("none");
    assertThat(scenario.formatStanding("m", "heart-failure-weight"))
        .isEqualTo("2 warning +b +h +a");
    assertThat(scenario.readAdvice("m").staleness().pendingRecompute()).isFalse();

    scenario.ingestFacts("m", "b vital loinc:29463-7 1 retracted revision=2");

    assertThat(scenario.formatStanding("m", "heart-failure-weight")).isEqualTo("none");
    assertThat(scenario.readAdvice("m").cannotAssess())
        .anyMatch(item -> item.ruleId().equals("heart-failure-weight"));
  }

  @ParameterizedTest
  @CsvSource({
    "retracted revision=2, 1",
    "value=85 unit=kg revision=2, 1",
    "value=84 unit=kg revision=2, 0",
    "value=84 unit=kg, 0"
  })
  void changeOfEvidencePastTheLimitsRaisesAReview(String revision, int expectedCount)
      throws IOException {
    ScenarioLedger scenario = acceptAdvicePastTheLimits();

    scenario.ingestFacts("m", "b vital loinc:29463-7 1 " + revision);
    var _ = scenario.createAcceptances("tablet");

    assertThat(scenario.listOpenReviews()).hasSize(expectedCount);
  }

  @Test
  void retractionOfAnEarlierVersionsEvidenceRaisesAReview() throws IOException {
    ScenarioLedger scenario = acceptAdvicePastTheLimits();

    scenario.ingestFacts("m", "c vital loinc:29463-7 0 value=85 unit=kg");
    assertThat(scenario.formatStanding("m", "heart-failure-weight")).endsWith("+c +h +a");
    assertThat(scenario.listOpenReviews()).isEmpty();

    scenario.ingestFacts("m", "b vital loinc:29463-7 1 retracted revision=2");
    var _ = scenario.createAcceptances("tablet");

    assertThat(scenario.listOpenReviews()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "retracted revision=2, 1",
    "value=85 unit=kg revision=2, 1",
    "value=84 unit=kg revision=2, 0",
    "value=84 unit=kg, 0"
  })
  void changeOfInheritedEvidencePastTheLimitsRaisesAReview(String revision, int expectedCount)
      throws IOException {
    ScenarioLedger scenario = createAdvicePastTheLimits();
    acceptAdvice(scenario);
    scenario.enrollMember("survivor");
    var merge =
        IdentityChange.newBuilder()
            .setChangeId("merge")
            .setFromMemberId("m")
            .setIntoMemberId("survivor");
    scenario.ledger.getIdentity().commitChange(Principal.ROOT, merge.build());
    BundleUpgradeTest.upgradeCluster(scenario);
    var _ = scenario.createAcceptances("tablet");

    scenario.ingestFacts("m", "b vital loinc:29463-7 1 " + revision);
    var _ = scenario.createAcceptances("tablet");

    assertThat(scenario.listOpenReviews()).hasSize(expectedCount);
  }

  private static ScenarioLedger acceptAdvicePastTheLimits() throws IOException {
    ScenarioLedger scenario = createAdvicePastTheLimits();
    BundleUpgradeTest.upgradeCluster(scenario);
    acceptAdvice(scenario);
    return scenario;
  }

  private static ScenarioLedger createAdvicePastTheLimits() throws IOException {
    var scenario = new ScenarioLedger(1, BundleUpgradeTest.readRules("0.1.0"));
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "h condition icd:I50.9 90");
    ingestOldWeights(scenario);
    scenario.ingestFacts(
        "m", "a vital loinc:29463-7 2 value=80 unit=kg; b vital loinc:29463-7 1 value=84 unit=kg");
    checkState(scenario.formatStanding("m", "heart-failure-weight").contains("+b"));
    return scenario;
  }

  private static void acceptAdvice(ScenarioLedger scenario) {
    var reply = scenario.syncDevice("tablet", scenario.createAcceptances("tablet"), 0);
    checkState(
        reply.results().stream()
            .anyMatch(
                result -> result.action().getRecommendationId().endsWith("heart-failure-weight")));
  }

  private static void ingestOldWeights(ScenarioLedger scenario) {
    Fact.Builder weight =
        FactNotation.parseFact("w vital loinc:29463-7 60 value=80 unit=kg source=clinic")
            .toBuilder()
            .setPatientId("m")
            .setDisplay("d".repeat(DISPLAY_BYTES))
            .clearSystemTime();
    scenario.ingestBatch(
        "clinic",
        IntStream.range(0, ChartLimits.MAX_BYTES / DISPLAY_BYTES + 100)
            .mapToObj(index -> weight.setRecordId("w" + index).build())
            .toList(),
        OptionalLong.empty());
  }
}
