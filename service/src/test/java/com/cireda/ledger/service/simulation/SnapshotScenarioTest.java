package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.MemberCache;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cases in which a rule needs a fact that is past its horizon. */
class SnapshotScenarioTest {
  private static final String RULE_ID = "metformin-renal";

  private final ScenarioLedger scenario = new ScenarioLedger();

  @BeforeEach
  void enrollMember() {
    scenario.enrollMember("m");
    // Each value set keeps its oldest fact.
    scenario.ingestFacts(
        "m", "e0 lab loinc:33914-3 900 value=90; f0 fill rx:860975 900 supply=30 source=pharmacy");
  }

  @AfterEach
  void assertNodesAgree() {
    List<String> expected = scenario.cluster.getNodes().getFirst().dumpRows();
    scenario.cluster.getNodes().forEach(node -> assertThat(node.dumpRows()).isEqualTo(expected));
  }

  @Test
  void retractionOfTheLatestResultRevealsAnExpiredOne() {
    scenario.ingestFacts(
        "m",
        "d order rx:860975 9; low lab loinc:33914-3 200 value=24; new lab loinc:33914-3 5 value=80");
    assertThat(scenario.formatStanding("m", RULE_ID)).isEqualTo("none");
    rebuildSnapshots();
    scenario.ingestFacts("m", "new lab loinc:33914-3 5 revision=2 retracted");
    assertThat(scenario.formatStanding("m", RULE_ID)).isEqualTo("1 critical +low +d");
  }

  @Test
  void citedFillOutlastsItsHorizonWhileThePharmacyIsSilent() {
    scenario.ingestFacts(
        "m", "f fill rx:860975 20 supply=30 source=pharmacy; low lab loinc:33914-3 1 value=24");
    assertThat(scenario.formatStanding("m", RULE_ID)).isEqualTo("1 critical +low +f");
    scenario.advanceClock(300, "pharmacy");
    scenario.scheduleVisits("m");
    scenario.ingestFacts("m", "second lab loinc:33914-3 -298 value=25");
    assertThat(scenario.formatStanding("m", RULE_ID)).isEqualTo("2 critical +second +f");
    rebuildSnapshots();
    scenario.ingestFacts("m", "third lab loinc:33914-3 -299 value=26");
    assertThat(scenario.formatStanding("m", RULE_ID)).isEqualTo("3 critical +third +f");
  }

  @Test
  void ruleReadsNinetyDaysBeforeAResultThatIsAYearOld() {
    scenario.ingestFacts(
        "m", "good lab loinc:33914-3 420 value=70; low lab loinc:33914-3 360 value=24");
    assertThat(scenario.formatStanding("m", RULE_ID)).isEqualTo("none");
    rebuildSnapshots();
    scenario.ingestFacts("m", "d order rx:860975 9");
    assertThat(scenario.formatStanding("m", RULE_ID)).startsWith("1 critical +low +d -good");
  }

  @Test
  void snapshotIsPreparedBeforeNewRulesHaveEvaluatedTheMember() {
    scenario.ingestFacts("m", "low lab loinc:33914-3 360 value=24");
    assertThat(scenario.formatStanding("m", RULE_ID)).isEqualTo("none");
    scenario.ledger.getRules().activateBundle(ROOT, RuleBundles.readBundledSource() + "# Edited\n");
    rebuildSnapshots();
    assertThat(scenario.formatStanding("m", RULE_ID)).isEqualTo("none");
    SimulatedNode node = scenario.cluster.getNodes().getLast();
    assertThat(
            node.getReplica(node.getCatalog().getPartition("m"))
                .getMemberCache()
                .findEntry(MemberCache.Kind.RULE_INPUT, "m", Long.MAX_VALUE))
        .isNotNull();
    scenario.ingestFacts("m", "d order rx:860975 9");
    assertThat(scenario.formatStanding("m", RULE_ID)).isEqualTo("1 critical +low +d");
  }

  private void rebuildSnapshots() {
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      SimulatedReplica replica = node.getReplica(node.getCatalog().getPartition("m"));
      node.advanceCatalog(scenario.cluster.getLastPosition().index());
      replica.advanceTo(scenario.cluster.getLastPosition().index());
      replica.getMemberCache().clear();
      replica.loadHead("m");
    }
  }
}
