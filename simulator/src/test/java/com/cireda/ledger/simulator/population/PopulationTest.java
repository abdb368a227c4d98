package com.cireda.ledger.simulator.population;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.cireda.ledger.simulator.scenario.Scenarios;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PopulationTest {
  private static final PopulationSpec SPEC =
      new PopulationSpec(
          7, 1_800_000_000, new PopulationSize(40, 24_000, 1_800, 300_000, 100, 0.8, 3));
  private static final RowMix MIX =
      new RowMix(List.of(SourceKind.CLAIMS), 0.2, 0.07, 0.03, 0.05, 0.05, 1);

  private final Population population = new Population(SPEC);

  @Test
  void equalSpecsGenerateEqualMembers() {
    var other = new Population(SPEC);
    assertThat(other.generateFacts(17)).isNotEmpty().isEqualTo(population.generateFacts(17));
    assertThat(other.getMember(17)).isEqualTo(population.getMember(17));
  }

  @Test
  void factsHaveTheRequestedCountAndUniqueRecordIds() {
    List<String> recordIds =
        IntStream.range(0, SPEC.size().memberCount())
            .mapToObj(population::generateFacts)
            .flatMap(List::stream)
            .map(Fact::recordId)
            .toList();
    assertThat(recordIds.size()).isBetween(285_000, 315_000);
    assertThat(new HashSet<>(recordIds).size()).isEqualTo(recordIds.size());
  }

  @Test
  void everyFactResolvesToItsMember() {
    for (int index = 0; index < SPEC.size().memberCount(); index += 97) {
      for (Fact fact : population.generateFacts(index)) {
        assertThat(population.findMemberIndex(fact.sourceId(), fact.patientId())).hasValue(index);
      }
    }
    assertThat(population.findMemberIndex("m-24000")).isEmpty();
    assertThat(population.findMemberIndex("m-007")).isEmpty();
  }

  @Test
  void rowStreamFollowsItsMix() {
    var stream = new RowStream(population, "test", MIX, 100);
    List<Fact> rows =
        LongStream.range(0, 300)
            .mapToObj(stream::generateBatch)
            .flatMap(batch -> batch.rows().stream())
            .toList();
    assertThat(computeShare(rows, Fact::retracted)).isCloseTo(0.03, within(0.005));
    assertThat(computeShare(rows, row -> row.revision() == 2)).isCloseTo(0.10, within(0.01));
    assertThat(
            computeShare(
                rows,
                row ->
                    population.findMemberIndex(row.sourceId(), row.patientId()).orElseThrow()
                        < SPEC.size().visitedMemberCount()))
        .isCloseTo(0.2, within(0.01));
  }

  private static double computeShare(List<Fact> rows, Predicate<Fact> condition) {
    return (double) rows.stream().filter(condition).count() / rows.size();
  }

  @Test
  void visitPopulationHasTheBenchmarkCharts() throws IOException {
    var visited =
        new Population(
            Scenarios.loadScenario("visit-storm", Map.of()).population().toSpec(7, SPEC.toEpoch()));
    List<List<Fact>> charts =
        IntStream.range(0, 500)
            .mapToObj(visited::generateFacts)
            .sorted(Comparator.comparingInt(List::size))
            .toList();

    assertThat(charts.get(250)).hasSizeBetween(920, 1080);
    assertThat(charts.stream().filter(chart -> chart.size() >= 10_000).count()).isBetween(4L, 18L);
    assertThat(
            charts.stream()
                .filter(chart ->
                    chart.stream().anyMatch(fact -> fact.concept().code().equals("88805009")))
                .count())
        .isBetween(75L, 125L);
    assertThat(
            charts.get(250).stream()
                .mapToLong(fact -> Duration.between(fact.validFrom(), SPEC.toEpoch()).toDays())
                .max()
                .orElseThrow())
        .isBetween(3600L, 3650L);
  }

  @Test
  void variedPopulationHasThousandsOfCodesAndLargeCharts() {
    var varied =
        new Population(
            new PopulationSpec(
                7,
                1_800_000_000,
                new PopulationSize(
                    40, 24_000, 1_800, 300_000, 100, 0.8, 3, true, 1, ChartHistory.NONE)));
    List<Fact> facts =
        IntStream.range(0, 1_800).mapToObj(varied::generateFacts).flatMap(List::stream).toList();
    Map<String, Set<String>> codesBySystem =
        facts.stream()
            .map(Fact::concept)
            .collect(
                Collectors.groupingBy(
                    Concept::system, Collectors.mapping(Concept::code, Collectors.toSet())));

    assertThat(codesBySystem.get(Concept.RXNORM)).hasSizeGreaterThan(1000);
    assertThat(codesBySystem.get(Concept.LOINC)).hasSizeGreaterThan(2000);
    assertThat(facts)
        .filteredOn(fact -> fact.concept().code().equals("IMP"))
        .isNotEmpty()
        .allMatch(stay -> stay.validTo() != null);
    assertThat(varied.generateFacts(900)).hasSize(30_000);
    assertThat(facts.stream().map(Fact::recordId).distinct().count()).isEqualTo(facts.size());
    assertThat(VariedCodes.formatLoinc(2823)).isEqualTo("2823-3");
  }
}
