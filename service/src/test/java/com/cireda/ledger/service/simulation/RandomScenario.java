package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.QueueItem;
import com.cireda.ledger.service.view.RecommendationView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded steps for one member, with facts near the rules' thresholds and about to expire. */
record RandomScenario(ScenarioLedger scenario, String memberId, Random random) {
  private static final List<String> CHARTS =
      List.of(
          "e lab loinc:33914-3 363 value=24; d fill rx:860975 58",
          "e lab loinc:33914-3 20 value=40; f lab loinc:33914-3 @2026-12 value=22; d order rx:860975 90",
          "a fill rx:314231 150; b fill rx:314231 60; c fill rx:314076 73; g fill rx:314076 43",
          "w fill rx:855332 5; n fill rx:310965 5; p fill rx:198051 58",
          "v order rx:855332 200 to=-1; i lab loinc:6301-6 100 value=2.4",
          "l order rx:314076 90; k lab loinc:2823-3 2 value=4.6; m lab loinc:2823-3 @2027-01-05 value=6.8",
          "o fill rx:245134 1 qualifier=topical; z fill rx:197591 1",
          "x allergy sct:91936005 90; y order sct:294505008 1",
          "h condition icd:E11.9 90; u fill local:1 5",
          "h condition icd:E11.9 90; q allergy local:1 90; j lab cpt:83036 3 value=6.6 unit=%");

  private static final List<String> EDITS =
      List.of(
          " also=local:2",
          " also=local:2 also=rx:10582",
          " value=9999",
          " revision=2 value=26",
          " revision=3 value=27",
          " revision=4 retracted");

  /** Enrolls the member, and returns its first facts. */
  List<String> createChart() {
    scenario.enrollMember(memberId);
    String chart =
        CHARTS.get(random.nextInt(CHARTS.size()))
            + "; "
            + CHARTS.get(random.nextInt(CHARTS.size()));
    List<String> facts = Stream.of(chart.split("; ", -1)).map(fact -> memberId + fact).toList();
    scenario.ingestFacts(
        memberId,
        facts.stream()
            .map(fact -> random.nextInt(5) == 0 ? fact + EDITS.getFirst() : fact)
            .collect(Collectors.joining("; ")));
    return facts;
  }

  /** Sends a repeat, a copy, a variant or a correction of one of {@code facts}. */
  void changeFact(List<String> facts) {
    String fact = facts.get(random.nextInt(facts.size()));
    scenario.ingestFacts(
        memberId,
        switch (random.nextInt(6)) {
          case 0 -> fact;
          case 1 -> "copy-" + fact;
          case 2 -> fact.replaceFirst(" \\S+ \\S+", " procedure cpt:99213");
          default -> fact + EDITS.get(random.nextInt(EDITS.size()));
        });
  }

  /**
   * Runs six days, on half of which sources are silent, and calls {@code observer} for each member
   * after each day's sync.
   */
  static void runDays(ScenarioLedger scenario, long seed, Consumer<String> observer) {
    var random = new Random(seed);
    var charts = new LinkedHashMap<RandomScenario, List<String>>();
    for (int index = 0; index < 50; index++) {
      var member = new RandomScenario(scenario, "m" + index, random);
      charts.put(member, member.createChart());
    }
    for (String silentSourceIds : List.of("pharmacy lab", "pharmacy lab", "pharmacy", "", "", "")) {
      scenario.syncDevice("tablet", scenario.createAcceptances("tablet"), scenario.getTime());
      charts.keySet().forEach(member -> observer.accept(member.memberId));
      scenario.advanceClock(1, silentSourceIds.split(" ", -1));
      charts.forEach(RandomScenario::changeFact);
    }
  }

  /** Describes the member's facts, recommendations, flags and reviews, without system times. */
  static String describeMember(ScenarioLedger scenario, String memberId, OptionalLong asOf) {
    ReadService reads = scenario.ledger.getReads();
    Advice advice = reads.getAdvice(ROOT, memberId, asOf).value();
    var text = new StringJoiner(" ", memberId + " ", "\n");
    for (RecommendationView view : advice.recommendations()) {
      text.add(view.id().ruleId() + "/" + view.id().version() + "/" + view.version().getSeverity());
      view.version().getSupportingList().forEach(fact -> text.add("+" + formatFact(fact)));
      view.version().getContradictingList().forEach(fact -> text.add("-" + formatFact(fact)));
    }
    advice.cannotAssess().forEach(item -> text.add("?" + item.ruleId()));
    var page = new PageRequest(asOf, "", 1000);
    reads
        .listFacts(ROOT, memberId, new ReadService.FactFilter(false, OptionalLong.empty()), page)
        .items()
        .forEach(view -> text.add(formatFact(view.fact()) + "/" + view.contradicted()));
    for (QueueItem item :
        scenario.ledger.getReviews().listReviews(ROOT, memberId, false, page).items()) {
      text.add(
          "review/"
              + ((ExplainedReview) item)
                  .explanation().changes().stream()
                      .map(
                          change -> change.after() == null ? "removed" : formatFact(change.after()))
                      .toList());
    }
    return text.add("pending=" + advice.staleness().pendingRecompute()).toString();
  }

  private static String formatFact(Fact fact) {
    return fact.getRecordId()
        + "@"
        + fact.getRevision()
        + "/"
        + fact.getCode()
        + "/"
        + fact.getOtherCodingsCount();
  }
}
