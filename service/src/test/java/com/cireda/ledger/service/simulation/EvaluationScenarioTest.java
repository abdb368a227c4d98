package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.service.rules.RuleService;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resent facts, silent sources and rule activations, from ingestion to the standing version. */
class EvaluationScenarioTest {
  private static final String LOW_EGFR = "e lab loinc:33914-3 2 value=24";

  private final ScenarioLedger scenario = new ScenarioLedger();

  @BeforeEach
  void enrollMember() {
    scenario.enrollMember("m");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          d fill local:1 5 | d fill local:1 5 also=rx:860975
          d fill local:1 5 also=local:2 | d fill local:1 5 also=rx:860975 also=local:2
          d fill local:1 5 | d fill rx:860975 5 also=local:1
          """)
  void addedCodingReplacesTheRowInEitherOrder(String original, String extended) {
    scenario.enrollMember("reversed");
    scenario.ingestFacts("m", LOW_EGFR + "; " + original + "; " + extended);
    for (String fact : List.of(LOW_EGFR, extended, original)) {
      scenario.ingestFacts("reversed", fact + " source=lab");
    }
    assertThat(scenario.formatStanding("m", "metformin-renal")).isEqualTo("1 critical +e +d");
    assertThat(scenario.formatStanding("reversed", "metformin-renal"))
        .isEqualTo("1 critical +e +d");
  }

  @Test
  void addedCodingThatNoRuleReadsIsEvaluated() {
    scenario.ingestFacts("m", "c condition icd:E11.9 90; d fill local:1 5");
    assertThat(scenario.formatStanding("m", "statin-gap")).isEqualTo("none");
    scenario.ingestFacts("m", "d fill local:1 5 also=rx:10582");
    assertThat(scenario.formatStanding("m", "statin-gap")).isEqualTo("1 info +c");
    assertThat(scenario.readAdvice("m").staleness().pendingRecompute()).isFalse();
  }

  @Test
  void redeliveryUnderAnotherTimeZoneChangesNothing() {
    Fact fill =
        FactNotation.parseFact("d fill rx:860975 @2027-01-01 source=clinic").toBuilder()
            .setPatientId("m")
            .clearSystemTime()
            .build();
    scenario.ingestFacts("m", LOW_EGFR);
    for (long offset : new long[] {0, FactNotation.DAY / 4}) {
      scenario.ingestBatch(
          "clinic",
          List.of(fill.toBuilder().setValidFrom(fill.getValidFrom() + offset).build()),
          OptionalLong.empty());
      assertThat(scenario.formatStanding("m", "metformin-renal")).isEqualTo("1 critical +e +d");
    }
  }

  @Test
  void resultsOfOneDateAreSimultaneousInAnyTimeZone() {
    scenario.ingestFacts("m", "d order rx:314076 90; k lab loinc:2823-3 @2027-01-05 value=6.8");
    Fact.Builder normal =
        FactNotation.parseFact("n lab loinc:2823-3 @2027-01-05 value=4.5 source=lab").toBuilder()
            .setPatientId("m")
            .clearSystemTime();
    scenario.ingestBatch(
        "lab",
        List.of(normal.setValidFrom(normal.getValidFrom() + FactNotation.DAY / 4).build()),
        OptionalLong.empty());

    assertThat(scenario.formatStanding("m", "hyperkalemia-raas")).isEqualTo("1 critical +k +d -n");
  }

  @Test
  void weightsOfOneDateAreNoGainInAnyTimeZone() {
    scenario.ingestFacts(
        "m", "h condition icd:I50.9 90; a vital loinc:29463-7 @2027-01-05 value=80 unit=kg");
    Fact.Builder western =
        FactNotation.parseFact("b vital loinc:29463-7 @2027-01-05 value=83 unit=kg source=home")
            .toBuilder()
            .setPatientId("m")
            .clearSystemTime();
    scenario.ingestBatch(
        "home",
        List.of(western.setValidFrom(western.getValidFrom() + FactNotation.DAY / 4).build()),
        OptionalLong.empty());

    assertThat(scenario.formatStanding("m", "heart-failure-weight")).isEqualTo("none");
  }

  @Test
  void variantThatNoRuleReadsContradicts() {
    scenario.ingestFacts("m", LOW_EGFR + "; d fill rx:860975 5");
    assertThat(scenario.formatStanding("m", "metformin-renal")).isEqualTo("1 critical +e +d");
    scenario.ingestFacts("m", "e lab loinc:3094-0 2 value=24");
    assertThat(scenario.formatStanding("m", "metformin-renal")).isEqualTo("2 critical +e +d -e");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # The lisinopril fills would become a second gap.
          refill-gap | a fill rx:314231 150 supply=30; b fill rx:314231 60 supply=30; c fill rx:314076 74 supply=30; d fill rx:314076 44 supply=30 | 1 info +b +a
          # The omeprazole would run out.
          anticoagulant-nsaid | w fill rx:855332 5; n fill rx:310965 5; p fill rx:198051 59 supply=30 | 1 warning +w +n -p
          """)
  void silentPharmacyChangesNoVersion(String ruleId, String chart, String expected) {
    scenario.ingestFacts("m", chart);
    assertThat(scenario.formatStanding("m", ruleId)).isEqualTo(expected);
    scenario.advanceClock(3, "pharmacy");
    assertThat(scenario.formatStanding("m", ruleId)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pharmacy | d fill rx:860975 59 | e lab loinc:33914-3 2 value=24
          lab | e lab loinc:33914-3 364 value=24 | d fill rx:860975 5
          """)
  void expiredSupportStaysAfterItGainsACoding(
      String silentSourceId, String expiring, String other) {
    scenario.ingestFacts("m", expiring + "; " + other);
    assertThat(scenario.formatStanding("m", "metformin-renal")).isEqualTo("1 critical +e +d");
    scenario.advanceClock(3, silentSourceId);
    scenario.ingestFacts("m", expiring + " also=local:1");
    assertThat(scenario.formatStanding("m", "metformin-renal")).isEqualTo("2 critical +e +d");
  }

  @ParameterizedTest
  @CsvSource({"5.8, none", "5.4, 2 warning +k +d"})
  void newRuleVersionDecidesARecommendationWhoseRuleIsUnknown(String threshold, String expected) {
    scenario.ingestFacts("m", "d order rx:314076 90; k lab loinc:2823-3 29 value=5.6");
    assertThat(scenario.formatStanding("m", "hyperkalemia-raas")).isEqualTo("1 warning +k +d");
    scenario.advanceClock(3, "lab");
    scenario
        .ledger
        .getRules()
        .activateBundle(
            ROOT,
            RuleBundles.readBundledSource()
                .replaceFirst("(id: hyperkalemia-raas\\s+version:) 2", "$1 3")
                .replace("above(5.5)", "above(" + threshold + ")"));
    assertThat(scenario.formatStanding("m", "hyperkalemia-raas")).isEqualTo(expected);
  }

  @Test
  void standingRecommendationGainsSupportAlthoughItsRuleNoLongerFires() {
    scenario.ingestFacts("m", "w order rx:855332 200 to=-1; a lab loinc:6301-6 100 value=2.4");
    assertThat(scenario.formatStanding("m", "inr-overdue")).isEqualTo("1 warning +w +a");
    scenario.advanceClock(3, "pharmacy");
    scenario.ingestFacts("m", "b lab loinc:6301-6 100 value=5.9");
    assertThat(scenario.formatStanding("m", "inr-overdue")).isEqualTo("2 warning +w +a +b");
  }

  @Test
  void newRuleVersionKeepsARecommendationThatItWouldHaveIssued() {
    scenario.ingestFacts("m", "w order rx:855332 200 to=-1; a lab loinc:6301-6 100 value=2.4");
    assertThat(scenario.formatStanding("m", "inr-overdue")).isEqualTo("1 warning +w +a");
    scenario.advanceClock(3, "pharmacy");

    scenario
        .ledger
        .getRules()
        .activateBundle(
            ROOT,
            RuleBundles.readBundledSource()
                .replaceFirst("(id: inr-overdue\\s+version:) 3", "$1 4"));

    assertThat(scenario.formatStanding("m", "inr-overdue")).isEqualTo("2 warning +w +a");
  }

  @Test
  void previewListsReclassificationsButNotPendingChanges() {
    scenario.ingestFacts("m", "c condition icd:E11.9 90; d fill sct:710809001 5");
    assertThat(scenario.formatStanding("m", "statin-gap")).isEqualTo("none");
    scenario.enrollMember("pending");
    scenario.ingestFacts("pending", "p condition icd:E11.9 90");
    String edited = RuleBundles.readBundledSource().replace("716186003,", "716186003, 710809001,");
    assertThat(
            scenario
                .ledger
                .getRules()
                .previewBundle(ROOT, edited, ScenarioLedger.FIRST_PAGE)
                .items())
        .allMatch(change -> change.memberId().equals("m"))
        .anyMatch(change -> change.ruleId().equals("statin-gap"));
  }

  @Test
  void outdatedBundleOfTheSameActorIsRefused() {
    String base = RuleBundles.readBundledSource();
    String rule =
        "  - {id: RULE, version: 1, title: T, citations: [C], needs: [lab], when: 'age > 1', findings: [{severity: info, summary: S}], supporting: [inr.results()]}\n";
    RuleService rules = scenario.ledger.getRules();
    rules.activateBundle(ROOT, base + rule.replace("RULE", "first"));
    assertThatThrownBy(() -> rules.activateBundle(ROOT, base + rule.replace("RULE", "second")))
        .hasMessageContaining("removes the rule first");
    assertThatThrownBy(
            () -> rules.activateBundle(ROOT, base.replace("716186003,", "716186003, 710809001,")))
        .hasMessageContaining("removes the rule first");
    rules.activateBundle(ROOT, base);
    assertThat(rules.getActive(ROOT, OptionalLong.empty()).value().text()).isEqualTo(base);
  }

  @Test
  void codeWithAnEnDashIsRefused() {
    String edited = RuleBundles.readBundledSource().replace("2823-3", "2823\u20133");
    assertThatThrownBy(() -> scenario.ledger.getRules().validateBundle(ROOT, edited))
        .hasMessageContaining("outside ASCII");
  }

  @Test
  void diabetesWithoutRetinopathyIsDiabetes() {
    scenario.ingestFacts("m", "c condition sct:31321000119102 90");

    assertThat(scenario.formatStanding("m", "hba1c-overdue")).isEqualTo("1 info +c");
  }
}
