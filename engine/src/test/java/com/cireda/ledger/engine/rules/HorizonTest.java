package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.DAY;
import static com.cireda.ledger.engine.rules.FactNotation.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Source;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Omitting expired facts changes no later assessment. More seeds: {@code -Dhorizons.seedCount}. */
class HorizonTest {
  private static final int SEED_COUNT = Integer.getInteger("horizons.seedCount", 150);
  private static final Demographics PERSON =
      Demographics.newBuilder().setBirthDate("1955-06-15").build();

  private static final String BUNDLE_HEAD =
      """
      format: 2
      orderExpiryDays: 700
      systems: {LOINC: 'http://loinc.org', ICD: 'http://hl7.org/fhir/sid/icd-10-cm',
        SNOMED: 'http://snomed.info/sct', ActCode: 'http://terminology.hl7.org/CodeSystem/v3-ActCode'}
      valueSets:
        egfr: {codes: {LOINC: [33914-3]}, units: [{names: ['']}]}
        potassium: {codes: {LOINC: [2823-3]}, units: [{names: ['']}]}
        metformin: {ingredients: {metformin: 6809}}
        drug: {ingredients: {metformin: 6809, warfarin: 11289, amoxicillin: 723}}
        event: {codes: {ICD: [E11.9, I50.9], SNOMED: [44054006], ActCode: [IMP]}}
      rules:
      """;

  private static final String RULE =
      """
        - id: custom-%d
          version: 1
          title: Custom
          citations: [Local policy]
          needs: [lab, pharmacy]
          let: {days: 20 + 10, first: "%s", second: "%s"}
          when: "%s"
          findings: [{severity: info, summary: Found.}]
          supporting: [first]
          contradicting: [second]
      """;

  private int factCount;
  private int expiredCount;

  @Test
  void bundledRulesReadNoExpiredFact() {
    IntStream.range(0, SEED_COUNT).forEach(seed -> checkChart(BUNDLED, seed));
    assertThat(expiredCount).isGreaterThan(factCount / 10);
  }

  @Test
  void randomRulesReadNoExpiredFact() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(seed);
      String rule =
          RULE.formatted(
              seed,
              generateList(random, 3, "egfr.results().latest()"),
              generateList(random, 3, "first"),
              pickItem(
                  random,
                  "first.exists()",
                  "first.exists() && !second.exists()",
                  "second.isEmpty() || first.hasCoverageBelow(80)"));
      RuleBundle bundle = compileRules(rule);
      for (int chart = 0; chart < 3; chart++) {
        checkChart(bundle, 3 * seed + chart);
      }
    }
    assertThat(expiredCount).isGreaterThan(factCount / 10);
  }

  /** The facts are 20, 100, 300, 500 and 900 days old, and each set keeps its oldest. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          egfr.results().within(days)                                  | e20 e900
          egfr.results().within(days * 11)                             | e20 e100 e300 e900
          egfr.results().latest()                                      | e20 e900
          egfr.results().hoursBefore(egfr.results().latest(), 90 * 24) | e20 e100 e900
          egfr.results().hoursBefore(egfr.results().within(30), 24)    | e20 e100 e300 e500 e900
          egfr.results().below(45.0).within(30)                        | e20 e100 e300 e500 e900
          egfr.results().within(age)                                   | e20 e100 e300 e500 e900
          metformin.taking(30)                                         | m20 m100 m900
          metformin.takingDaysAgo(30, 200)                             | m20 m100 m300 m900
          metformin.ofType('medicationOrder')                          | m900
          """)
  void horizonFollowsFromTheArguments(String expression, String expectedIds) {
    RuleBundle bundle = compileRules(RULE.formatted(1, expression, "first", "first.exists()"));
    var facts = new ArrayList<Fact>();
    for (int daysAgo : List.of(20, 100, 300, 500, 900)) {
      facts.add(FactNotation.parseFact("e%1$d lab loinc:33914-3 %1$d value=40".formatted(daysAgo)));
      facts.add(FactNotation.parseFact("m%1$d fill rx:860975 %1$d supply=30".formatted(daysAgo)));
    }
    facts.removeIf(fact -> !bundle.isRelevant(fact));
    assertThat(omitExpired(bundle, bundle.indexFacts(facts), Set.of()))
        .map(Fact::getRecordId)
        .containsExactly(expectedIds.split(" ", -1));
  }

  private void checkChart(RuleBundle bundle, int seed) {
    var random = new Random(seed);
    var generator = new LongCharts(random);
    FactIndex whole =
        bundle.indexFacts(
            IntStream.range(0, random.nextInt(10, 250))
                .mapToObj(index -> parseFact(index, generator.generateFact(0)))
                .filter(bundle::isRelevant)
                .toList());

    // These versions have outlived their facts, as while a source is behind.
    List<RuleOutcome> standing =
        bundle
            .evaluate(createInput(whole, NOW - random.nextInt(600) * DAY, false, List.of()))
            .outcomes();
    var cited = new ArrayList<Fact>();
    for (RuleOutcome outcome : standing) {
      if (outcome instanceof RuleOutcome.Fires fires) {
        cited.addAll(fires.supporting());
        cited.addAll(fires.contradicting());
      }
    }
    FactIndex restored =
        omitExpired(bundle, whole, cited.stream().map(RecordKey::of).collect(Collectors.toSet()));
    factCount += whole.size();
    expiredCount += whole.size() - restored.size();

    for (int elapsedDays : List.of(0, 1, 9, 50, 200)) {
      long now = NOW + elapsedDays * DAY;
      boolean isBehind = random.nextInt(3) == 0;
      assertThat(assessRules(bundle, createInput(restored, now, isBehind, cited), standing))
          .as("seed %d after %d days", seed, elapsedDays)
          .isEqualTo(assessRules(bundle, createInput(whole, now, isBehind, cited), standing));
      Fact added = parseFact(whole.size() + 1000, generator.generateFact(elapsedDays));
      if (bundle.isRelevant(added) && !FactIndex.preventsExpiry(added)) {
        restored.putRecord(whole.size(), List.of(added));
        whole.putRecord(whole.size(), List.of(added));
      }
    }
  }

  private static List<Assessment> assessRules(
      RuleBundle bundle, RuleInput input, List<RuleOutcome> standing) {
    var assessments = new ArrayList<Assessment>();
    IntFunction<Assessment> evaluator = bundle.prepareRules(input);
    for (int index = 0; index < standing.size(); index++) {
      assessments.add(evaluator.apply(index));
      if (standing.get(index) instanceof RuleOutcome.Fires fires) {
        assessments.add(bundle.evaluateFactsInHand(index, input, fires));
        assessments.add(bundle.evaluateStanding(index, input, fires, true));
      }
    }
    return assessments;
  }

  private static FactIndex omitExpired(RuleBundle bundle, FactIndex whole, Set<RecordKey> cited) {
    FactIndex restored = bundle.indexFacts(List.of());
    restored.restoreSettled(bundle.settleFacts(whole, whole::canSettle, NOW, new HashSet<>(cited)));
    IntStream.range(0, whole.size())
        .filter(number -> !whole.canSettle(number))
        .forEach(number -> restored.putRecord(number, List.of(whole.get(number))));
    return restored;
  }

  private static RuleInput createInput(
      List<Fact> facts, long now, boolean isBehind, List<Fact> cited) {
    return isBehind
        ? new RuleInput(PERSON, facts, now, Set.of(Source.Kind.PHARMACY), _ -> cited)
        : new RuleInput(PERSON, facts, now, Set.of(), _ -> List.of());
  }

  private static Fact parseFact(int number, String notation) {
    return FactNotation.parseFact("r%d %s source=s%d".formatted(number, notation, number % 2));
  }

  private static RuleBundle compileRules(String rules) {
    return RuleBundles.compile(BUNDLE_HEAD + rules).withVocabulary(BUNDLED.getVocabulary());
  }

  /** Returns an expression of type {@code Facts}, which may use {@code reference}. */
  private static String generateList(Random random, int depth, String reference) {
    if (depth == 0 || random.nextInt(5) == 0) {
      return pickItem(
          random,
          reference,
          "egfr.results()",
          "egfr.results().latest()",
          "potassium.ofType('lab')",
          "metformin.taking(days)",
          "drug.takingDaysAgo(0, 56)",
          "drug.excluding(metformin).takingByAnyRoute(10)",
          "drug.ofType('medicationDispense')",
          "drug.negatedMedications()",
          "drugsAndAllergies.sharingCode(drugsAndAllergies.allergies()).taking(30)",
          "event.events()",
          "event.diagnoses()",
          "event.negated()");
    }
    String list = generateList(random, depth - 1, reference);
    String other = generateList(random, depth - 1, reference);
    return pickItem(
            random,
            "%s.within(days)",
            "%s.within(200)",
            "%s.overlapping(90)",
            "%s.lastEndedWithin(60)",
            "%s.latest()",
            "%s.latest().within(7)",
            "%s.active()",
            "%s.exceptOpenOlderThan(100)",
            "%s.withQualifier('pending')",
            "%s.below(45.0)",
            "%s.highest()",
            "%s.hoursBefore(%s, 40 * 24)",
            "%s.since(%s)",
            "%s.afterEndOf(%s)",
            "%s.except(%s)",
            "%s.union(%s)",
            "(age > 71 ? %s : %s)")
        .formatted(list, other);
  }

  private static String pickItem(Random random, String... items) {
    return items[random.nextInt(items.length)];
  }
}
