package com.cireda.ledger.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.rules.RuleInput;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.engine.terminology.Terminology;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.simulator.checker.rules.Chart;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.rules.Truth;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.base.CaseFormat;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the checker's rules with the bundled ones on single charts, without a cluster. Run more
 * of them with {@code -Dmodel.chartCount=N}.
 */
@Order(SharedCluster.BEFORE_START)
class RuleModelTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  private static final String BIRTH_DATE = "1955-03-04";
  private static final RuleBundle BUNDLE =
      RuleBundles.compile(RuleBundles.readBundledSource())
          .withVocabulary(
              new Vocabulary(Terminology.decode(Terminology.readBundledTable()), Map.of()));

  @Test
  void theModelPermitsTheOutcomesOfRandomCharts() {
    for (int seed = 0; seed < Integer.getInteger("model.chartCount", 500); seed++) {
      var random = new SplittableRandom(seed);
      var facts = new RandomFacts(random);
      Instant now = START.plusSeconds(random.nextLong(Duration.ofDays(365).toSeconds()));
      var rows = new ArrayList<Observation>();
      for (int count = random.nextInt(10, 100); count > 0; count--) {
        rows.add(facts.generateFact("patient", now));
      }
      compareOutcomes("seed " + seed, rows, now);
    }
  }

  /** A fill is its start, and then its supply in days or its end. */
  @ParameterizedTest
  @CsvSource({
    // Covered only if both partial dates are early, and on different days.
    "2027-08-31T08:56:49Z, 2027-05-03T08:00:00Z 30; 2027-07-07T08:00:00Z 30; 2027 30; 2027 30, UNKNOWN",
    "2027-08-31T07:33:31Z, 2027-08 90; 2026-07 30; 2027-05 30; 2027-08 30; 2027 30, UNKNOWN",
    // A gap only if the partial date is early on the day of another fill.
    "2027-05-09T21:37:58Z, 2027-01-09T21:00:00Z 90; 2027-05-03T21:00:00Z 30; 2027 30, UNKNOWN",
    "2027-02-23T22:36:16Z, 2027-01 30; 2027-01 2027-02-15T22:00:00Z; 2027-02-23T22:00:00Z 30, UNKNOWN",
    // Covered only if two fills of one day counted twice.
    "2027-05-30T16:40:58Z, 2027-01-30T16:00:00Z 30; 2027-04-30T16:00:00Z 30; 2026 30; 2026 30, TRUE"
  })
  void bothFindTheReadingsOfPartiallyDatedFills(Instant now, String fills, Truth expected) {
    assertThat(compareOutcomes(fills, parseFills(fills), now))
        .containsEntry("refill-gap", expected);
  }

  @Test
  @KnownIssue(value = "RC15", failure = "a coverage just below the limit, refill-gap")
  void aCertainGapNearTheLimitIsNotFlagged() {
    var _ =
        compareOutcomes(
            "a coverage just below the limit",
            parseFills("2027-09 2027-10-01T04:00:00Z; 2027 30; 2027-11-23T04:00:00Z 30"),
            Instant.parse("2027-12-23T04:02:08Z"));
  }

  private static List<Observation> parseFills(String fills) {
    return Splitter.on("; ")
        .splitToStream(fills)
        .map(text -> {
          List<String> words = Splitter.on(' ').splitToList(text);
          Integer supplyDays = Ints.tryParse(words.getLast());
          Observation.Builder fill =
              Observation.builder("patient", "fill", 1)
                  .type("medicationDispense")
                  .code(Facts.RXNORM, "314076")
                  .validFrom(words.getFirst());
          return (supplyDays == null ? fill.validTo(words.getLast()) : fill.daysSupply(supplyDays))
              .build();
        })
        .toList();
  }

  /** Only a condition continues without an end. */
  @ParameterizedTest
  @CsvSource({
    "procedure, 89, , FALSE",
    "procedure, 91, , TRUE",
    "procedure, 400, 89, FALSE",
    "procedure, 400, 91, TRUE",
    "condition, 364, , FALSE",
    "condition, 366, , TRUE"
  })
  void bothSuppressTheOpioidAlertOnlyAfterRecentHospiceCare(
      String type, int startDaysAgo, Integer endDaysAgo, Truth expected) {
    Observation.Builder care =
        createRow("care", type, startDaysAgo).code("http://snomed.info/sct", "385763009");
    if (endDaysAgo != null) {
      care.validTo(START.minus(Duration.ofDays(endDaysAgo)).toString());
    }
    List<Observation> rows =
        List.of(
            care.build(),
            createRow("opioid", "medicationOrder", 1).code(Facts.RXNORM, "1049221").build(),
            createRow("diazepam", "medicationOrder", 1).code(Facts.RXNORM, "197591").build());

    assertThat(compareOutcomes(type, rows, START)).containsEntry("opioid-benzodiazepine", expected);
  }

  private static Observation.Builder createRow(String recordId, String type, int daysAgo) {
    return Observation.builder("patient", recordId, 1)
        .type(type)
        .validFrom(START.minus(Duration.ofDays(daysAgo)).toString());
  }

  /** Returns the bundle's outcomes by rule id. The record ids of {@code rows} may repeat. */
  private static Map<String, Truth> compareOutcomes(
      String description, List<Observation> rows, Instant instant) {
    long now = Micros.of(instant);
    var arrivalTimes = new LinkedHashMap<Fact, Long>();
    var storedFacts = new ArrayList<com.cireda.ledger.model.Fact>();
    for (Observation sent : rows) {
      var row =
          com.cireda.ledger.simulator.checker.wire.Json.parse(
              Json.encode(sent), com.cireda.ledger.simulator.checker.wire.Observation.class);
      Fact fact = Fact.of("source" + storedFacts.size(), row, ZoneOffset.UTC);
      if (fact.isActive() && fact.isRelevant()) {
        arrivalTimes.put(fact, now);
        storedFacts.add(toStoredFact(fact, row.validFrom(), row.validTo(), now));
      }
    }
    var demographics = Demographics.newBuilder().setBirthDate(BIRTH_DATE).build();
    List<RuleOutcome> outcomes =
        BUNDLE
            .evaluate(new RuleInput(demographics, storedFacts, now, Set.of(), _ -> List.of()))
            .outcomes();
    var actual = new HashMap<String, Truth>();
    for (int index = 0; index < outcomes.size(); index++) {
      actual.put(BUNDLE.getRules().get(index).id(), toTruth(outcomes.get(index)));
    }
    var member =
        new com.cireda.ledger.simulator.checker.wire.Demographics(
            "A B", BIRTH_DATE, "female", null);
    var chart = new Chart(member, arrivalTimes);
    for (Rule rule : Rule.values()) {
      assertThat(rule.evaluate(chart, now, Set.of(), Set.of(), true).listPermittedResults())
          .as("%s, %s", description, rule.getId())
          .map(Rule.Evaluation::truth)
          .contains(actual.get(rule.getId()));
    }
    return actual;
  }

  private static Truth toTruth(RuleOutcome outcome) {
    return switch (outcome) {
      case RuleOutcome.Clear _ -> Truth.FALSE;
      case RuleOutcome.Fires _ -> Truth.TRUE;
      case RuleOutcome.Unknown _ -> Truth.UNKNOWN;
    };
  }

  private static com.cireda.ledger.model.Fact toStoredFact(
      Fact fact, String validFrom, String validTo, long now) {
    var stored =
        com.cireda.ledger.model.Fact.newBuilder()
            .setSourceId(fact.sourceId())
            .setRecordId(fact.recordId())
            .setType(
                com.cireda.ledger.model.Fact.Type.valueOf(
                    CaseFormat.LOWER_CAMEL.to(CaseFormat.UPPER_UNDERSCORE, fact.type())))
            .setSystem(fact.system())
            .setCode(fact.code())
            .setUnit(fact.unit())
            .setComparator(fact.comparator().equals("=") ? "" : fact.comparator())
            .setNegated(fact.negated())
            .addAllQualifiers(fact.qualifiers())
            .setValidFrom(fact.validFrom())
            .setValidFromDate(validFrom.contains("T") ? "" : validFrom)
            .setSystemTime(now);
    if (validTo != null) {
      stored.setValidTo(fact.validTo()).setValidToDate(validTo.contains("T") ? "" : validTo);
    }
    if (fact.number() != null) {
      stored.setValue(fact.number());
    } else if (fact.text() != null) {
      stored.setValueText(fact.text());
    }
    if (fact.daysSupply() != null) {
      stored.setDaysSupply(fact.daysSupply());
    }
    return stored.build();
  }
}
