package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Asserts the right behavior for the known issues of matching and identity. */
class OpenIdentityIssuesTest {
  private static final String RUTH = "Ruth Okafor; 1966-06-15; female";

  private final ScenarioLedger scenario = new ScenarioLedger();
  private final MatchLedger match = new MatchLedger(scenario);

  @BeforeEach
  void enrollMember() {
    scenario.enrollMember("m");
    match.putMember("m", RUTH);
  }

  @Test
  @KnownIssue(value = "K31", failure = "status without demographics")
  void aNumberOfAnUnverifiedAuthorityIsNotTheMembers() {
    var statement =
        new PatientStatement(
            List.of(new PatientStatement.Id("m", "WEST")),
            PatientStatement.Purpose.REFERENCE,
            Demographics.getDefaultInstance(),
            PatientStatement.VitalStatus.UNCHANGED,
            OptionalLong.empty(),
            List.of());

    assertThat(match.sendStatements("lab", false, statement).getFirst().status())
        .as("status without demographics")
        .isNotEqualTo(PatientOutcome.Status.LINKED);
  }

  @Test
  @KnownIssue(value = "RD33", failure = "reads of the last split")
  void aSplitCostsNoMoreAfterEarlierOnes() {
    var readCounts = new ArrayList<Long>();
    for (int round = 0; round < 40; round++) {
      long earlierCount = countCatalogReads();
      scenario.ledger.getIdentity().commitChange(ROOT, createSplit("split" + round));
      readCounts.add(countCatalogReads() - earlierCount);
      scenario
          .ledger
          .getIdentity()
          .commitChange(
              ROOT,
              IdentityChange.newBuilder()
                  .setChangeId("merge" + round)
                  .setFromMemberId("other")
                  .setIntoMemberId("m")
                  .build());
    }

    assertThat(readCounts.getLast())
        .as("reads of the last split")
        .isLessThan(2 * readCounts.get(4));
  }

  private static IdentityChange createSplit(String changeId) {
    return IdentityChange.newBuilder()
        .setChangeId(changeId)
        .setKind(IdentityChange.Kind.SPLIT)
        .setFromMemberId("m")
        .setIntoMemberId("other")
        .addIdentifiers(MatchLedger.toIdentifier("m"))
        .build();
  }

  private long countCatalogReads() {
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.advanceCatalog(scenario.cluster.getLastPosition().index()));
    return scenario.cluster.getNodes().stream().mapToLong(SimulatedNode::getCatalogReadCount).sum();
  }
}
