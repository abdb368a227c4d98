package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.UnlinkedPatient;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.view.Page;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvaluationPropertiesTest {
  /** Of the answers that release 0.2.0 itself gave for seed 1. Never compute it with later code. */
  private static final String RELEASED_ANSWERS_DIGEST = "695c20aa236671a166999954";

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void matchesFullEvaluation(long seed) {
    var scenario = new ScenarioLedger();
    RandomScenario.runDays(
        scenario,
        seed,
        memberId -> {
          String incremental =
              RandomScenario.describeMember(scenario, memberId, OptionalLong.empty());
          // A changed profile has the whole chart evaluated.
          var demographics =
              Demographics.newBuilder()
                  .setBirthDate("1966-06-15")
                  .setName("n" + scenario.getTime());
          scenario
              .ledger
              .getSetup()
              .enrollMembers(
                  ROOT,
                  List.of(
                      Member.newBuilder()
                          .setMemberId(memberId)
                          .setDemographics(demographics)
                          .build()));

          assertThat(RandomScenario.describeMember(scenario, memberId, OptionalLong.empty()))
              .isEqualTo(incremental);
        });
  }

  @Test
  void preservesAsOfAnswers() throws IOException {
    record Answer(String memberId, long asOf, String text) {}
    var scenario = new ScenarioLedger(2, BundleUpgradeTest.readRules("0.2.0"));
    var answers = new ArrayList<Answer>();
    Consumer<String> recorder =
        memberId -> {
          long asOf = scenario.getTime();
          answers.add(
              new Answer(
                  memberId,
                  asOf,
                  RandomScenario.describeMember(scenario, memberId, OptionalLong.of(asOf))));
        };
    RandomScenario.runDays(scenario, 1, recorder);
    assertThat(Keys.computeDigest(answers.stream().map(Answer::text).collect(Collectors.joining())))
        .as("answers of engine version 2")
        .isEqualTo(RELEASED_ANSWERS_DIGEST);

    BundleUpgradeTest.upgradeCluster(scenario);
    RandomScenario.runDays(scenario, 2, recorder);
    scenario.cluster.getNodes().forEach(SimulatedNode::restart);

    for (Answer answer : answers) {
      assertThat(
              RandomScenario.describeMember(
                  scenario, answer.memberId(), OptionalLong.of(answer.asOf())))
          .isEqualTo(answer.text());
    }
  }

  @Test
  void laterPatientsChangeNoPageOfUnlinkedOnes() {
    var scenario = new ScenarioLedger();
    scenario.ingestFacts("z", "r procedure cpt:99213 1");
    var request = new PageRequest(OptionalLong.of(scenario.getTime()), "", 100);
    Fact.Builder fact =
        FactNotation.parseFact("r procedure cpt:99213 1 source=clinic").toBuilder()
            .clearSystemTime();

    scenario.ingestBatch(
        "clinic",
        IntStream.range(0, 2000)
            .mapToObj(index -> fact.setPatientId("a" + index).setRecordId("r" + index).build())
            .toList(),
        OptionalLong.empty());

    assertThat(scenario.ledger.getPatients().listUnlinkedPatients(ROOT, "clinic", request))
        .isEqualTo(
            new Page<>(
                request.asOf().orElseThrow(),
                List.of(new UnlinkedPatient("z", 1, Demographics.getDefaultInstance())),
                null));
  }
}
