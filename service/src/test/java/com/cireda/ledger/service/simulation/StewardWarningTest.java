package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.matching.CandidateFilter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a steward must learn before or from a link, a merge or a split. */
class StewardWarningTest {
  private static final String RUTH = "Ruth Okafor; 1966-06-15; female";

  private ScenarioLedger scenario = new ScenarioLedger();
  private MatchLedger match = new MatchLedger(scenario);

  @BeforeEach
  void enrollMember() {
    scenario.enrollMember("m");
    match.putMember("m", RUTH);
  }

  @Test
  void aCrosswalkTellsAnIdThatItsSourceNeverSentAlsoOnAResend() {
    match.sendPatient("described", RUTH);
    scenario.ingestFacts("observed", "r lab loinc:33914-3 1 value=24 source=lab");
    List<Link> links =
        Stream.of("described", "observed", "mistyped")
            .map(id -> MatchLedger.toLink("m", id))
            .toList();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              scenario
                  .ledger
                  .getMatches("request")
                  .linkPatients(ROOT, links, false, "crosswalk")
                  .value())
          .map(outcome -> outcome.status() + " " + outcome.cause())
          .containsExactly("LINKED ", "LINKED ", "LINKED the source has sent no such patient yet");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"merge", "distinction", "correction"})
  void membersOfOneNameAndBirthDateAreCandidatesUntilADecision(String decision) {
    match.putMember("duplicate", "Okafor, Ruth A; 1966-06-15");
    match.putMember("twin", "Rose Okafor; 1966-06-15");
    long asOf = match.runMatcher();

    switch (decision) {
      case "merge" -> match.mergeMember("duplicate", "m");
      case "distinction" ->
          scenario.ledger.getMatches(null).distinguishMembers(ROOT, "m", "duplicate", "namesakes");
      default -> match.putMember("duplicate", "Okafor, Ruth A; 1936-02-17");
    }

    assertThat(match.listCandidates()).isEmpty();
    for (CandidateFilter filter :
        List.of(CandidateFilter.ALL, new CandidateFilter("", "m", MatchGrade.PROBABLE))) {
      assertThat(match.listCandidates(filter, asOf, 1)).containsExactly("PROBABLE duplicate m");
    }
  }

  @Test
  void namesakesWithOneNumberAreOneCandidateAndOneDuplicate() {
    List.of("m", "duplicate").forEach(id -> match.putMember(id, RUTH + "; 4HX2KM7WP19"));

    assertThat(match.listCandidates()).containsExactly("PROBABLE duplicate m");
    assertThat(
            scenario.ledger.getPatients().listDuplicates(ROOT, ScenarioLedger.FIRST_PAGE).items())
        .hasSize(1);
  }

  @Test
  void theNamesakesOfAnEarlierReleaseAreCandidatesFromTheUpgradeOn() throws IOException {
    scenario = new ScenarioLedger(4, BundleUpgradeTest.readRules("0.4.0"));
    match = new MatchLedger(scenario);
    List.of("m", "duplicate").forEach(id -> match.putMember(id, RUTH));
    long asOf = match.runMatcher();

    BundleUpgradeTest.upgradeCluster(scenario);

    assertThat(match.listCandidates()).containsExactly("PROBABLE duplicate m");
    assertThat(match.listCandidates(CandidateFilter.ALL, asOf, 10)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDownloadByAFurtherTabletOutdatesASplitsPreview(boolean isDuringSplit) {
    scenario.syncDevice("listed", List.of(), 0);
    long previewAsOf = scenario.getTime();
    var downloads =
        new ArrayDeque<Runnable>(List.of(() -> scenario.syncDevice("further", List.of(), 0)));
    if (!isDuringSplit) {
      downloads.remove().run();
    }
    var ledger =
        new Ledger(
            scenario.cluster.connectGateway(
                _ -> {}, () -> Optional.ofNullable(downloads.poll()).ifPresent(Runnable::run)));

    assertThatThrownBy(() -> commitSplit(ledger, previewAsOf))
        .hasMessageContaining("a further tablet");
  }

  @Test
  void aDownloadByAListedTabletDoesNot() {
    scenario.syncDevice("listed", List.of(), 0);
    long previewAsOf = scenario.getTime();
    assertThat(scenario.syncDevice("listed", List.of(), 0).packages()).hasSize(1);

    assertThat(commitSplit(scenario.ledger, previewAsOf)).isGreaterThan(previewAsOf);
  }

  @Test
  void downloadsByAListedTabletDoNotStarveASplit() {
    scenario.syncDevice("listed", List.of(), 0);
    long previewAsOf = scenario.getTime();
    var ledger =
        new Ledger(
            scenario.cluster.connectGateway(
                _ -> {}, () -> scenario.syncDevice("listed", List.of(), 0)));

    assertThatCode(() -> commitSplit(ledger, previewAsOf)).doesNotThrowAnyException();
  }

  /** The listed tablet voids the first attempt, so the second one has a lease. */
  @ParameterizedTest
  @CsvSource({"further, false, a further tablet", "listed, true, new actions"})
  void aSyncUnderTheLeaseOutdatesASplitsPreview(String deviceId, boolean hasActions, String cause) {
    scenario.ingestFacts("m", "e lab loinc:33914-3 2 value=24; d fill rx:860975 5");
    List<Action> actions = scenario.createAcceptances("listed");
    long previewAsOf = scenario.getTime();
    Runnable download = () -> scenario.syncDevice("listed", List.of(), 0);
    Runnable sync = () -> scenario.syncDevice(deviceId, hasActions ? actions : List.of(), 0);
    // The second submission is the lease.
    var syncs = new ArrayDeque<>(List.of(download, download, sync));
    var ledger =
        new Ledger(
            scenario.cluster.connectGateway(
                _ -> {}, () -> Optional.ofNullable(syncs.poll()).ifPresent(Runnable::run)));

    assertThatThrownBy(() -> commitSplit(ledger, previewAsOf)).hasMessageContaining(cause);
  }

  private static long commitSplit(Ledger ledger, long previewAsOf) {
    var split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("m")
            .setIntoMemberId("other")
            .addIdentifiers(MatchLedger.toIdentifier("m"));
    return ledger.getIdentity().commitChange(ROOT, split.build(), OptionalLong.of(previewAsOf));
  }
}
