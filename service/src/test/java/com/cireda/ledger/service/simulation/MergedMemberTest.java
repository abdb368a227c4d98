package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.RuleChange;
import com.cireda.ledger.service.view.Trace;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Member "merged" is a duplicate of "survivor". */
class MergedMemberTest {

  private final ScenarioLedger scenario = new ScenarioLedger();
  private final MatchLedger match = new MatchLedger(scenario);

  @BeforeEach
  void enrollMembers() {
    match.putMember("survivor", "Ann Ray; 1966-06-15");
    scenario.enrollMember("merged");
  }

  @Test
  void aSplitFlagsAPatientThatItSeparatesFromTheMemberOfItsLink() {
    List<Identifier> identifiers = scenario.readAdvice("merged").member().getIdentifiersList();
    match.mergeMember("merged", "survivor");
    scenario
        .ledger
        .getMatches(null)
        .linkPatients(ROOT, List.of(MatchLedger.toLink("merged", "p")), false, "crosswalk");

    match.splitMember("survivor", identifiers, "merged");

    var _ = scenario.createAcceptances("tablet");
    assertThat(match.listItemPatientIds("lab")).containsExactlyInAnyOrder("p", "merged");
    assertThat(scenario.readAdvice("merged").cannotAssess()).isNotEmpty();
  }

  @Test
  void aMergedMemberWhoDiedBeforeTheSurvivorsBirthFlagsIt() {
    Member.Builder mother = MatchLedger.parseMember("merged", "Ann Ray; 1936-06-15").toBuilder();
    mother.getDemographicsBuilder().setDeceasedAt(-5000 * FactNotation.DAY);
    scenario.ledger.getSetup().enrollMembers(ROOT, List.of(mother.build()));

    match.mergeMember("merged", "survivor");

    var _ = scenario.createAcceptances("tablet");
    assertThat(match.listItemPatientIds("lab")).containsExactly("merged");
    assertThat(scenario.readAdvice("survivor").cannotAssess()).isNotEmpty();
  }

  @Test
  void aSplitsTraceHasAChartOfAnEarlierIdentityVersion() {
    scenario.ingestFacts("merged", "f fill rx:860975 9 source=pharmacy");
    Principal device = scenario.ledger.getAccess().putDevice(ROOT, "tablet", "nurse").principal();
    String packageId =
        scenario
            .ledger
            .getSync()
            .syncDevice(
                device, new SyncService.Request(List.of(), List.of(), true).withCharts(true))
            .packages()
            .getFirst()
            .issued()
            .getPackageId();
    match.mergeMember("survivor", "merged");

    match.splitMember(
        "merged",
        List.of(Identifier.newBuilder().setSourceId("pharmacy").setPatientId("merged").build()),
        "stranger");

    Trace trace =
        scenario.ledger.getIdentity().traceChange(ROOT, "split", ScenarioLedger.FIRST_PAGE).value();
    assertThat(trace.packages()).map(Trace.TracedPackage::packageId).containsExactly(packageId);
    assertThat(trace.listUncorrectedDevices()).containsExactly("tablet");
  }

  @Test
  void theSurvivorHasThePriorityOfTheMergedMembersVisit() {
    SimulatedNode node = scenario.cluster.pickNode();
    assertThat(findNextVisitStart(node, "survivor")).isEqualTo(Long.MAX_VALUE);
    long visitStart = findNextVisitStart(node, "merged");

    match.mergeMember("merged", "survivor");
    assertThat(findNextVisitStart(node, "survivor")).isEqualTo(visitStart);

    node.restart();
    assertThat(findNextVisitStart(node, "survivor")).isEqualTo(visitStart);
  }

  private long findNextVisitStart(SimulatedNode node, String memberId) {
    node.advanceCatalog(scenario.cluster.getLastPosition().index());
    // The first lookups build the filter.
    IntStream.range(0, 3)
        .forEach(_ -> node.getCatalog().getSchedule().mayHaveVisit(memberId, scenario.getTime()));
    return node.getCatalog().getSchedule().findNextVisitStart(memberId, scenario.getTime());
  }

  @Test
  void aPreviewShowsTheEndOfTheMergedMembersAlert() {
    scenario.enrollMember("survivor");
    scenario.ingestFacts("merged", "d order rx:860975 9; r lab loinc:33914-3 2 value=24");
    scenario.ingestFacts("survivor", "n lab loinc:33914-3 1 value=90");
    assertThat(scenario.formatStanding("merged", "metformin-renal")).contains("critical");

    assertThat(
            scenario
                .ledger
                .getCandidates()
                .previewMerge(ROOT, "merged", "survivor", OptionalLong.empty())
                .value()
                .changes())
        .filteredOn(change -> change.ruleId().equals("metformin-renal"))
        .map(RuleChange::getEffect)
        .containsExactly(RuleChange.Effect.WITHDRAWN);
  }
}
