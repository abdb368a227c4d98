package com.cireda.ledger.simulator.tablets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.simulator.checker.wire.PackageSummary;
import com.cireda.ledger.simulator.checker.wire.Trace;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.scenario.Scenarios;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ActionGeneratorTest {
  private static final int SYNC_COUNT = 2000;

  private static final List<PackageSummary> PACKAGES =
      IntStream.range(0, 20)
          .mapToObj(index ->
              new PackageSummary(
                  "p-" + index,
                  Population.formatMemberId(index),
                  1,
                  0,
                  false,
                  0,
                  List.of(new Trace.Version("r-" + index, 1)),
                  List.of(),
                  false,
                  null))
          .toList();

  @Test
  void visitSyncsFollowTheBenchmarkMix() throws IOException {
    List<List<Action>> syncs = generateSyncs("visit-storm");
    Map<Long, Long> syncCountsBySize =
        syncs.stream()
            .collect(
                Collectors.groupingBy(
                    sync -> sync.stream().filter(action -> !isRetraction(action)).count(),
                    Collectors.counting()));
    List<Finding> findings = listFindings(syncs);
    long visitCount = findings.size() / 7;

    assertThat(syncCountsBySize).containsOnlyKeys(10L, 70L, 200L);
    assertThat(syncCountsBySize.get(10L)).isCloseTo(800, within(70L));
    assertThat(syncCountsBySize.get(200L)).isCloseTo(500, within(70L));
    assertThat(findings.stream().filter(finding -> finding.type().equals("vital")).count())
        .isEqualTo(5 * visitCount);
    assertThat(findings.stream().filter(Finding::negated).count() / (2.0 * visitCount))
        .isCloseTo(0.05, within(0.005));
  }

  @Test
  void eachRetractionNamesAnotherEarlierFindingOfItsMember() throws IOException {
    List<Action> actions = generateSyncs("visit-storm").stream().flatMap(List::stream).toList();
    List<Action> retractions = actions.stream().filter(ActionGeneratorTest::isRetraction).toList();

    assertThat(retractions).hasSizeBetween(25, 55);
    assertThat(retractions).extracting(Action::observation).doesNotHaveDuplicates();
    for (Action retraction : retractions) {
      Finding stated = Objects.requireNonNull(retraction.observation());
      int sequence = Integer.parseInt(Objects.requireNonNull(stated.recordId()).replace("d/", ""));
      Action original = actions.get(sequence - 1);
      assertThat(original.sequence()).isEqualTo(sequence).isLessThan(retraction.sequence());
      assertThat(original.memberId()).isEqualTo(retraction.memberId());
      assertThat(original.observation())
          .usingRecursiveComparison()
          .ignoringFields("recordId")
          .isEqualTo(stated);
    }
  }

  @Test
  void reconciliationStatesTwelveDrugs() throws IOException {
    List<Finding> findings = listFindings(generateSyncs("visit-reconciliation"));
    long vitalCount = findings.stream().filter(finding -> finding.type().equals("vital")).count();

    // Two drugs of a member may be given the same varied product.
    assertThat(5.0 * (findings.size() - vitalCount) / vitalCount).isBetween(11.0, 12.0);
  }

  private static boolean isRetraction(Action action) {
    return action.kind().equals("retract");
  }

  private static List<Finding> listFindings(List<List<Action>> syncs) {
    return syncs.stream()
        .flatMap(List::stream)
        .filter(action -> action.kind().equals("observe"))
        .map(action -> Objects.requireNonNull(action.observation()))
        .toList();
  }

  private static List<List<Action>> generateSyncs(String scenarioName) throws IOException {
    Scenario scenario = Scenarios.loadScenario(scenarioName, Map.of());
    var generator =
        new ActionGenerator(
            new Population(scenario.population().toSpec(1, Instant.EPOCH)),
            "d",
            Set.of(),
            scenario.syncs(),
            0,
            new SplittableRandom(1));
    return Stream.generate(() -> generator.generateActions(PACKAGES, 1)).limit(SYNC_COUNT).toList();
  }
}
