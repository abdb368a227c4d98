package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.evaluation.DryRun;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.member.Heads;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.member.PendingMembers;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.rules.UnknownRecordTable;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.service.simulation.VisitScenario.Device;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.view.Advice;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random visits between feeds, timers and silent sources, on charts that fire most rules. */
class VisitPropertiesTest {
  private static final List<String> MEMBER_IDS = List.of("a", "b", "c");
  private static final int ROUND_COUNT = 8;
  private static final int MAX_ACTIONS_PER_ROUND = 16;

  private static final List<String> SOURCE_FACTS =
      List.of(
          "lab loinc:33914-3 362 value=24",
          "lab loinc:33914-3 20 value=40",
          "lab loinc:2823-3 28 value=6.1",
          "lab loinc:6301-6 54 value=2.4",
          "fill rx:860975 57 supply=30",
          "fill rx:860975 150 supply=30",
          "order rx:314076 90",
          "order rx:855332 200",
          "order rx:723 9",
          "fill rx:310965 5 supply=30",
          "allergy rx:5640 400",
          "condition icd:I50.9 90",
          "condition icd:E11.9 @2025",
          "vital loinc:29463-7 1 value=70 unit=kg",
          "procedure cpt:99213 3");

  private static final List<String> FINDINGS =
      List.of(
          "statement rx:860975 0 to=-3",
          "statement rx:860975 0 negated",
          "statement rx:855332 0 to=-30",
          "statement rx:855332 0 negated",
          "statement rx:314076 0",
          "statement rx:310965 0 to=-2",
          "statement rx:617310 0",
          "statement rx:723 0",
          "statement rx:966222 0",
          "statement rx:8640 @2027-01",
          "allergy rx:723 0",
          "allergy rx:966222 0",
          "vital loinc:29463-7 0 value=75 unit=kg",
          "vital loinc:29463-7 0 value=70 unit=kg",
          "vital loinc:8867-4 0 value=70 unit=/min",
          "vital loinc:8480-6 0 value=120 unit=mm[Hg]");

  static LongStream listSeeds() {
    // In seed 22, one sync withdraws a warning and then makes its rule unknown.
    return LongStream.concat(
        LongStream.of(22), LongStream.range(0, Long.getLong("visits.seedCount", 4)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void verdictsAndPackagesAreThoseOfAFullEvaluationInAnyBatching(long seed) {
    List<String> single = new History(seed, 1).runRounds();

    assertThat(single).contains("APPLIED");
    assertThat(new History(seed, Integer.MAX_VALUE).runRounds()).containsExactlyElementsOf(single);
    assertThat(new History(seed, 5).runRounds()).containsExactlyElementsOf(single);
  }

  private static final class History {
    private final Random random;
    private final int batchSize;
    private final VisitScenario visits = new VisitScenario(MEMBER_IDS.toArray(String[]::new));
    private final ScenarioLedger scenario = visits.scenario;
    private final List<Device> devices;
    private final List<String> trace = new ArrayList<>();
    private int recordCount;

    History(long seed, int batchSize) {
      random = new Random(seed);
      this.batchSize = batchSize;
      for (String memberId : MEMBER_IDS) {
        SOURCE_FACTS.stream()
            .filter(_ -> random.nextInt(3) > 0)
            .forEach(notation -> ingestFact(memberId, notation));
      }
      devices = Stream.of("first", "second").map(visits::addDevice).toList();
    }

    /** Returns the verdicts, and what each sync's packages show apart from times and numbers. */
    List<String> runRounds() {
      for (int round = 1; round <= ROUND_COUNT; round++) {
        // Each round starts at the same time in any batching.
        long startTime = FactNotation.NOW + round * FactNotation.DAY * 3 / 4;
        scenario.cluster.getLog().appendProposal(new Proposal(), startTime - scenario.getTime());
        Device device = pickElement(devices);
        for (int count = random.nextInt(MAX_ACTIONS_PER_ROUND); count > 0; count--) {
          queueAction(device, pickElement(MEMBER_IDS));
        }
        scenario.advanceClock(0, pickElement(List.of("", "", "pharmacy", "lab", "home")));
        if (random.nextBoolean()) {
          ingestFact(pickElement(MEMBER_IDS), pickElement(SOURCE_FACTS));
        }
        trace.addAll(device.syncActions(batchSize));
        for (String memberId : MEMBER_IDS) {
          traceMember(device, memberId);
          assertFullyEvaluated(memberId);
        }
      }
      List<SimulatedNode> nodes = scenario.cluster.getNodes();
      assertThat(nodes.getLast().dumpRows()).isEqualTo(nodes.getFirst().dumpRows());
      return trace;
    }

    private void ingestFact(String memberId, String notation) {
      scenario.ingestFacts(memberId, "r" + recordCount++ + " " + notation);
    }

    private void queueAction(Device device, String memberId) {
      List<String> shownRuleIds =
          device.packages.get(memberId).advice().recommendations().stream()
              .map(item -> item.id().ruleId())
              .sorted()
              .toList();
      List<Action> ownFindings =
          device.actions.stream()
              .filter(action ->
                  action.getKind() == Action.Kind.OBSERVE && action.getMemberId().equals(memberId))
              .toList();
      int choice = random.nextInt(100);
      if (choice < 35 && !shownRuleIds.isEmpty()) {
        device.dismissAlert(memberId, pickElement(shownRuleIds));
      } else if (choice < 40 && !ownFindings.isEmpty()) {
        device.retractFinding(memberId, pickElement(ownFindings).getObservation());
      } else {
        String notation = choice < 42 ? "statement local:1 0" : pickElement(FINDINGS);
        device.recordFinding(memberId, notation + " display=f" + device.actions.size());
      }
    }

    private void traceMember(Device device, String memberId) {
      Advice advice = device.packages.get(memberId).advice();
      advice.recommendations().stream()
          .map(item ->
              Stream.of(
                      item.id().ruleId(),
                      item.disposition(),
                      item.version().getSummary(),
                      listRecordIds(item.version().getSupportingList()),
                      listRecordIds(item.version().getContradictingList()))
                  .toList()
                  .toString())
          .sorted()
          .forEach(trace::add);
      trace.add(
          Stream.of(
                  memberId,
                  advice.reassessAt(),
                  device.listUnassessedRules(memberId),
                  listRecordIds(visits.listFindings(memberId)))
              .toList()
              .toString());
    }

    /** Evaluating every rule on the whole chart must change nothing that is stored. */
    private void assertFullyEvaluated(String memberId) {
      assertThat(scenario.readAdvice(memberId).staleness().pendingRecompute()).isFalse();
      SimulatedNode node = scenario.cluster.getNodes().getLast();
      SimulatedReplica replica = node.getReplica(node.getCatalog().getPartition(memberId));
      replica.advanceTo(scenario.cluster.getLastPosition().index());
      InMemoryStore reader = replica.getStore();
      var store = new MemberStore(reader, new Heads(1 << 10), new PendingMembers(reader, 1 << 10));
      MemberStore.Head head = store.getHead(memberId);
      long now = scenario.getTime();
      Environment environment = node.getCatalog().getEnvironments().get(now);
      EvaluationResult full =
          DryRun.evaluateMember(
              environment,
              now,
              head.member(),
              head.state(),
              Timeline.of(
                  ChartHandle.open(reader, memberId).loadChart(), now, environment.engineVersion()),
              state -> store.getVersion(memberId, state));

      assertThat(full.getVersionsList()).as("new versions of %s", memberId).isEmpty();
      assertThat(full.getState().getRecommendationsList())
          .isEqualTo(head.state().getRecommendationsList());
      Evaluation stored = store.readEvaluation(memberId);
      Evaluation expected = full.getState().getEvaluation();
      // A source that falls behind causes no evaluation.
      if (stored.getBehindKinds() == expected.getBehindKinds()) {
        assertThat(selectOutcomes(stored)).isEqualTo(selectOutcomes(expected));
        assertDependencies(stored, expected, environment.rules().getRules());
      }
    }

    private <T> T pickElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }

  /** The counts and filters of records omit the unread facts that follow an evaluation. */
  private static Evaluation selectOutcomes(Evaluation evaluation) {
    return evaluation.toBuilder()
        .clearSystemTime()
        .clearRelevantFactCount()
        .clearRelevantRecordBits()
        .clearWideRecordBits()
        .clearReadSetBits()
        .clearRuleDependencies()
        .build();
  }

  /** A rule whose outcome is unknown has also read what it needed to revise its earlier version. */
  private static void assertDependencies(Evaluation stored, Evaluation expected, List<Rule> rules) {
    assertThat(expected.getReadSetBits() & ~stored.getReadSetBits()).isZero();
    var actualItems = new WireReader(ByteSpan.of(stored.getRuleDependencies().toByteArray()));
    var expectedItems = new WireReader(ByteSpan.of(expected.getRuleDependencies().toByteArray()));
    for (Rule rule : rules) {
      long expectedBits = expectedItems.readVarint();
      boolean mayBeUnknown =
          stored.getBehindKinds() != 0 || UnknownRecordTable.isIndeterminate(stored, rule.id());
      assertThat(actualItems.readVarint() & (mayBeUnknown ? expectedBits : SetBits.ALL))
          .as("read set of %s", rule.id())
          .isEqualTo(expectedBits);
      for (String name : List.of("cited records", "due time")) {
        assertThat(actualItems.readVarint())
            .as("%s of %s", name, rule.id())
            .isEqualTo(expectedItems.readVarint());
      }
    }
  }

  private static List<String> listRecordIds(List<Fact> facts) {
    return facts.stream().map(Fact::getRecordId).sorted().toList();
  }
}
