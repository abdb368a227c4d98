package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.service.rules.TerminologyService;
import com.cireda.ledger.service.view.CodeReport;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first start of this release on a cluster with an earlier one's rules. */
class BundleUpgradeTest {
  @Test
  void uneditedRulesGainTheCorrectedListsAndKeepTheirDecisions() throws IOException {
    var scenario = new ScenarioLedger(2, readRules("0.2.0"));
    scenario.enrollMember("m");
    scenario.ingestFacts(
        "m", "e lab loinc:33914-3 2 value=24; d fill rx:860975 5; c condition icd:E09.9 9");
    List<Action> offlineActions = scenario.createAcceptances("tablet");
    assertThat(scenario.formatStanding("m", "hba1c-overdue")).isEqualTo("none");

    upgradeCluster(scenario);

    assertThat(scenario.formatStanding("m", "hba1c-overdue")).isEqualTo("1 info +c");
    assertThat(scenario.syncDevice("tablet", offlineActions, 0).results())
        .map(result -> result.verdict().getReason())
        .containsExactly(Verdict.Reason.APPLIED);
    assertThat(scenario.ledger.getRules().getActive(ROOT, OptionalLong.empty()).value().text())
        .isEqualTo(RuleBundles.readBundledSource());
    assertThat(scenario.ledger.getRules().hasInheritedRules()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drugThatFormatOneDoesNotListIsResolvedOrFlagged(boolean isEdited) throws IOException {
    var scenario = new ScenarioLedger(1, readRules("0.1.0") + (isEdited ? "# Reviewed.\n" : ""));
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "e lab loinc:33914-3 2 value=24; d fill rx:861769 5");

    upgradeCluster(scenario);

    assertThat(scenario.formatStanding("m", "metformin-renal"))
        .isEqualTo(isEdited ? "none" : "1 critical +e +d");
    assertThat(
            scenario.readAdvice("m").cannotAssess().stream()
                .anyMatch(item -> item.ruleId().equals("metformin-renal")))
        .isEqualTo(isEdited);
    assertThat(scenario.ledger.getRules().hasInheritedRules()).isEqualTo(isEdited);
  }

  @Test
  void patchThatFormatOneDoesNotListIsFlagged() throws IOException {
    var scenario = new ScenarioLedger(EngineFeature.LATEST_VERSION, readRules("0.1.0"));
    scenario.ingestFacts("m", "o fill rx:245134 1 qualifier=topical; b fill rx:197591 1");
    scenario.enrollMember("m");

    assertThat(scenario.readAdvice("m").cannotAssess())
        .anyMatch(item -> item.ruleId().equals("opioid-benzodiazepine"));
  }

  @Test
  void codeReportOfAnEarlierSourceIsIncomplete() throws IOException {
    var scenario = new ScenarioLedger(1, readRules("0.1.0"));
    scenario.ingestFacts("m", "d fill local:1 5");

    upgradeCluster(scenario);

    scenario
        .ledger
        .getAccess()
        .putSource(ROOT, Source.newBuilder().setSourceId("new").setKind(Source.Kind.LAB).build());
    TerminologyService terminology = scenario.ledger.getTerminology(null);
    assertThat(terminology.reportUnclassified(ROOT, "clinic", OptionalLong.empty()).value())
        .isEqualTo(new CodeReport(List.of(), false));
    assertThat(terminology.reportUnclassified(ROOT, "new", OptionalLong.empty()).value())
        .isEqualTo(new CodeReport(List.of(), true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reviewThatWasOpenAtTheUpgradeIsUpdated(boolean isMerged) throws IOException {
    var scenario = new ScenarioLedger(2, readRules("0.2.0"));
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "e lab loinc:33914-3 2 value=24; d fill rx:860975 5");
    scenario.syncDevice("tablet", scenario.createAcceptances("tablet"), 0);
    scenario.ingestFacts("m", "e lab loinc:33914-3 2 value=25 revision=2");
    scenario.syncDevice("tablet", List.of(), 0);
    if (isMerged) {
      scenario.enrollMember("survivor");
      scenario
          .ledger
          .getIdentity()
          .commitChange(
              ROOT,
              IdentityChange.newBuilder()
                  .setChangeId("merge")
                  .setFromMemberId("m")
                  .setIntoMemberId("survivor")
                  .build());
    }

    upgradeCluster(scenario);
    scenario.ingestFacts("m", "e lab loinc:33914-3 2 value=26 revision=3");
    scenario.syncDevice("tablet", List.of(), 0);

    assertThat(scenario.listOpenReviews())
        .map(item -> item.explanation().changes().getFirst().after().getValue())
        .containsExactly(26.0);
  }

  @Test
  void olderOfTwoInheritedReviewsIsUpdatedAfterTheNewerIsResolved() throws IOException {
    var scenario = new ScenarioLedger(2, readRules("0.2.0"));
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "e lab loinc:33914-3 2 value=21; d fill rx:860975 5");
    scenario.syncDevice("tablet", scenario.createAcceptances("tablet"), 0);
    IntConsumer correctResult =
        revision -> {
          scenario.ingestFacts(
              "m", "e lab loinc:33914-3 2 value=2%d revision=%d".formatted(revision, revision));
          scenario.syncDevice("tablet", List.of(), 0);
        };
    IntStream.of(2, 3).forEach(correctResult);
    upgradeCluster(scenario);

    for (int revision = 4; revision < 6; revision++) {
      scenario
          .ledger
          .getReviews()
          .resolveReview(
              ROOT,
              scenario.listOpenReviews().getLast().review().reviewId(),
              "Called.",
              OptionalLong.empty());
      correctResult.accept(revision);

      assertThat(scenario.listOpenReviews())
          .map(item -> item.explanation().changes().getFirst().after().getValue())
          .containsExactly(20.0 + revision);
    }
  }

  @Test
  void theThirdReleasesRulesGainTheCodesThatNeedNoDisplay() throws IOException {
    var scenario = new ScenarioLedger(3, readRules("0.3.0"));
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "h condition sct:59621000 400");

    upgradeCluster(scenario);

    assertThat(scenario.formatStanding("m", "hba1c-overdue")).isEqualTo("none");
    assertThat(scenario.readAdvice("m").cannotAssess()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uneditedRulesAreNotReportedAsEdited(boolean equalsBundledRules) throws IOException {
    var scenario =
        new ScenarioLedger(
            4, equalsBundledRules ? RuleBundles.readBundledSource() : readRules("0.4.0"));

    upgradeCluster(scenario);

    assertThat(scenario.ledger.getRules().hasInheritedRules()).isFalse();
    assertThat(scenario.ledger.getRules().getActive(ROOT, OptionalLong.empty()).value().text())
        .isEqualTo(RuleBundles.readBundledSource());
  }

  static void upgradeCluster(ScenarioLedger scenario) {
    scenario.cluster.getLog().raiseEngineVersion(EngineFeature.LATEST_VERSION);
    scenario.ledger.getRules().upgradeUneditedRules();
  }

  static String readRules(String release) throws IOException {
    return Resources.toString(
        Resources.getResource(BundleUpgradeTest.class, "rules-" + release + ".yaml"),
        StandardCharsets.UTF_8);
  }
}
