package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.Assessment;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleInput;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.service.simulation.VisitScenario.Device;
import com.cireda.ledger.service.transaction.Principal;
import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts what one replica reads and evaluates for a visit on a chart of ten years. */
class VisitCostTest {
  private static final String MEMBER_ID = "a";
  private static final int FACT_COUNT = 960;

  private static final List<String> UNREAD_FINDINGS =
      List.of(
          "vital loinc:8867-4 0 value=70 unit=/min",
          "vital loinc:8480-6 0 value=120 unit=mm[Hg]",
          "vital loinc:29463-7 0 value=75 unit=kg",
          "statement rx:966222 0");

  private final VisitScenario visits = new VisitScenario(MEMBER_ID);
  private final ScenarioLedger scenario = visits.scenario;
  private final SimulatedNode node = scenario.cluster.getNodes().getLast();
  private final List<String> evaluatedRuleIds = new ArrayList<>();
  private Device device;

  /** The work of the replica for one sync. */
  private record Cost(Map<Table, Long> readBytes, List<String> ruleIds) {}

  @BeforeEach
  void setUp() {
    scenario.ingestFacts(
        MEMBER_ID,
        IntStream.range(0, FACT_COUNT / 4)
            .mapToObj(index ->
                ("f%1$d fill rx:860975 %2$d supply=15; l%1$d fill rx:966222 %2$d supply=15; "
                        + "e%1$d lab loinc:33914-3 %2$d value=40; "
                        + "w%1$d vital loinc:29463-7 %2$d value=75 unit=kg")
                    .formatted(index, 1 + 15 * index))
            .collect(Collectors.joining("; ")));
    device = visits.addDevice("tablet");
    var _ = node.dumpRows();
    node.restartWithCompiler(source -> recordRules(SimulatedNode.compileBundle(source)));
  }

  @Test
  void findingsThatNoRuleReadsCauseNoReadAndNoEvaluation() {
    UNREAD_FINDINGS.forEach(notation -> device.recordFinding(MEMBER_ID, notation));
    device.dismissAlert(MEMBER_ID, "metformin-renal");

    assertThat(measureSync()).isEqualTo(new Cost(Map.of(), List.of()));
    assertThat(visits.listFindings(MEMBER_ID)).hasSameSizeAs(UNREAD_FINDINGS);
    assertThat(scenario.readAdvice(MEMBER_ID).staleness().pendingRecompute()).isFalse();
  }

  @Test
  void aStatementEvaluatesOnlyTheRulesThatReadItsDrug() {
    UNREAD_FINDINGS.forEach(notation -> device.recordFinding(MEMBER_ID, notation));
    device.recordFinding(MEMBER_ID, "statement rx:860975 0");
    device.dismissAlert(MEMBER_ID, "metformin-renal");
    device.dismissAlert(MEMBER_ID, "metformin-renal");

    Cost cost = measureSync();

    assertThat(cost.ruleIds()).containsExactly("metformin-renal", "refill-gap");
    assertThat(cost.readBytes()).doesNotContainKeys(Table.CHART_SEGMENTS, Table.PROFILES);
    assertThat(cost.readBytes().get(Table.CHARTS)).isLessThan(1000);
  }

  @Test
  void aFindingIsEvaluatedOnTheMembersLatestProfile() {
    device.recordFinding(MEMBER_ID, "statement rx:860975 0");
    var _ = device.syncActions();
    var deceased =
        Demographics.newBuilder().setBirthDate("1966-06-15").setDeceasedAt(scenario.getTime());
    scenario
        .ledger
        .getSetup()
        .enrollMembers(
            Principal.ROOT,
            List.of(Member.newBuilder().setMemberId(MEMBER_ID).setDemographics(deceased).build()));
    device.recordFinding(MEMBER_ID, "statement local:1 0");

    assertThat(device.syncActions()).containsExactly("APPLIED");

    assertThat(scenario.readAdvice(MEMBER_ID).recommendations()).isEmpty();
  }

  @Test
  void aFedResultEvaluatesOnlyTheRuleThatReadsIt() {
    scenario.ingestFacts(MEMBER_ID, "new lab loinc:33914-3 0 value=24");

    assertThat(measureSync().ruleIds()).containsExactly("metformin-renal");
    assertThat(device.findAlert(MEMBER_ID, "metformin-renal").orElseThrow().version().getSeverity())
        .isEqualTo(Severity.CRITICAL);
  }

  @Test
  void unreadFindingsStopAtTheChartLimitAndFlagTheMember() {
    Fact pulse =
        VisitScenario.parseFinding(UNREAD_FINDINGS.getFirst()).toBuilder()
            .setDisplay("d".repeat(16_000))
            .build();
    int findingCount = ChartLimits.MAX_BYTES / pulse.getSerializedSize() + 1;
    for (int index = 0; index < findingCount; index++) {
      device.queueAction(
          MEMBER_ID, Action.newBuilder().setKind(Action.Kind.OBSERVE).setObservation(pulse));
    }

    assertThat(device.syncActions(50)).containsOnly("APPLIED");

    assertThat(device.listUnassessedRules(MEMBER_ID)).contains("drug-allergy");
    assertThat(scenario.readAdvice(MEMBER_ID).staleness().pendingRecompute()).isFalse();
    SimulatedReplica replica = node.getReplica(node.getCatalog().getPartition(MEMBER_ID));
    replica.advanceTo(scenario.cluster.getLastPosition().index());
    assertThat(replica.getStore().getRows(Table.QUARANTINED_FACTS)).isNotEmpty();
  }

  /** Applies the sync's entries again, because the cluster's gateways also read the replica. */
  private Cost measureSync() {
    SimulatedReplica replica = node.getReplica(node.getCatalog().getPartition(MEMBER_ID));
    replica.advanceTo(scenario.cluster.getLastPosition().index());
    replica.flush();
    assertThat(device.syncActions()).isSubsetOf("APPLIED");
    replica.crash();
    replica.loadHead(MEMBER_ID);
    var _ = replica.getStore().drainReadBytes();
    evaluatedRuleIds.clear();
    replica.advanceTo(scenario.cluster.getLastPosition().index());
    return new Cost(replica.getStore().drainReadBytes(), List.copyOf(evaluatedRuleIds));
  }

  /** Returns {@code bundle}, which adds to {@link #evaluatedRuleIds}, as do its derived bundles. */
  private RuleBundle recordRules(RuleBundle bundle) {
    return Reflection.newProxy(
        RuleBundle.class,
        (_, method, arguments) -> {
          if (method.getName().equals("prepareRules")) {
            IntFunction<Assessment> rules = bundle.prepareRules((RuleInput) arguments[0]);
            return (IntFunction<Assessment>)
                index -> {
                  evaluatedRuleIds.add(bundle.getRules().get(index).id());
                  return rules.apply(index);
                };
          }
          Object result = method.invoke(bundle, arguments);
          return result instanceof RuleBundle derived ? recordRules(derived) : result;
        });
  }
}
