package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.devices.NewsDetector;
import com.cireda.ledger.service.devices.NewsDetector.Watch;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The member {@code duplicate} has visits, and {@code survivor} has none of its own. */
class NewsDetectorTest {
  private final ScenarioLedger scenario = new ScenarioLedger();
  private final Cluster gateway = scenario.cluster.connectGateway(_ -> {});
  private final NewsDetector detector = new NewsDetector(gateway);
  private final Principal device =
      scenario.ledger.getAccess().putDevice(ROOT, "connected", "nurse").principal();

  @BeforeEach
  void enrollMembers() {
    scenario.enrollMember("duplicate");
    var survivor =
        Member.newBuilder()
            .setMemberId("survivor")
            .setDemographics(readDuplicate().getDemographics());
    survivor.addIdentifiersBuilder().setSourceId("clinic").setPatientId("survivor");
    scenario.ledger.getSetup().enrollMembers(ROOT, List.of(survivor.build()));
  }

  @Test
  void aMergeIntoAMemberWithoutVisitsIsSignalled() {
    Watch watch = startWatch();

    mergeMembers();

    assertThat(readNews()).accepts(watch);
  }

  @Test
  void aCriticalVersionIsSignalledForTheVisitsOfAMergedMember() {
    mergeMembers();
    Watch watch = startWatch();

    scenario.ingestFacts("survivor", "d order rx:860975 30; e lab loinc:33914-3 5 value=24");

    assertThat(scenario.formatStanding("survivor", "metformin-renal")).startsWith("1 critical");
    assertThat(readNews()).accepts(watch);
  }

  @Test
  void aSplitIsSignalledToAWatchThatHasListedItsMembers() {
    List<Identifier> identifiers = readDuplicate().getIdentifiersList();
    mergeMembers();
    Watch watch = startWatch();

    var split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("survivor")
            .setIntoMemberId("duplicate")
            .addAllIdentifiers(identifiers);
    scenario.ledger.getIdentity().commitChange(ROOT, split.build());

    assertThat(readNews()).accepts(watch);
  }

  @Test
  void aRestoreIsSignalledToAWatchOfTheLostHistory() {
    Watch watch = startWatch();

    scenario
        .ledger
        .getSetup()
        .recordRestore(scenario.getTime() - IdentityLedger.HOUR, Credential.Hold.NOT_HELD);

    assertThat(readNews()).accepts(watch);
  }

  private Predicate<Watch> readNews() {
    gateway.awaitCatalog(scenario.cluster.getLastPosition().index());
    return detector.readNews();
  }

  private Member readDuplicate() {
    return scenario.readAdvice("duplicate").member();
  }

  private Watch startWatch() {
    var watch = new Watch(device, scenario.getTime());
    scenario.advanceClock(0);
    assertThat(readNews()).rejects(watch);
    return watch;
  }

  private void mergeMembers() {
    var merge =
        IdentityChange.newBuilder()
            .setChangeId("merge")
            .setFromMemberId("duplicate")
            .setIntoMemberId("survivor");
    scenario.ledger.getIdentity().commitChange(ROOT, merge.build());
  }
}
