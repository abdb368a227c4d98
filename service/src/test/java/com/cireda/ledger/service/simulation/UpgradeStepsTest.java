package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.matching.CandidateService;
import com.cireda.ledger.service.matching.Matcher;
import com.cireda.ledger.service.migration.EarlierFindings;
import com.cireda.ledger.service.migration.IndexBuilder;
import com.cireda.ledger.service.migration.UpgradeSteps;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeStepsTest {
  private static final String PERSON = "Margaret Okafor; 1941-11-23; female; 4HX2KM7WP19";

  @Test
  void theEngineVersionRisesBeforeServingAlthoughNoRulesAreReplaced() throws IOException {
    Cluster gateway =
        new ScenarioLedger(4, BundleUpgradeTest.readRules("0.4.0")).cluster.connectGateway(_ -> {});

    UpgradeSteps.runBlockingSteps(gateway);

    Snapshot snapshot = readLatest(gateway);
    assertThat(snapshot.getEnvironment().engineVersion()).isEqualTo(EngineFeature.LATEST_VERSION);
    assertThat(
            snapshot
                .catalog()
                .getAppliedRequests()
                .findSystemTime("earlier-death-disputes", snapshot.asOf()))
        .isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksArePendingUntilTheLinksAndTheFindingsAreChecked(boolean checksFindingsFirst)
      throws IOException {
    var match = new MatchLedger(new ScenarioLedger(4, BundleUpgradeTest.readRules("0.4.0")));
    match.putMember("m", PERSON);
    match.sendPatient("p", PERSON);
    match.runMatcher();
    Cluster gateway = match.scenario.cluster.connectGateway(_ -> {});
    UpgradeSteps.runBlockingSteps(gateway);
    Runnable checkFindings = new EarlierFindings(gateway)::flagNextReviews;
    Runnable checkLinks =
        () -> {
          match.runMatcher();
          var builder = new IndexBuilder(gateway);
          while (builder.advanceMatchIndexes()) {
            match.runMatcher();
          }
        };
    assertThat(UpgradeSteps.hasPendingChecks(readLatest(gateway))).isTrue();

    (checksFindingsFirst ? checkFindings : checkLinks).run();
    assertThat(UpgradeSteps.hasPendingChecks(readLatest(gateway))).isTrue();

    (checksFindingsFirst ? checkLinks : checkFindings).run();
    assertThat(UpgradeSteps.hasPendingChecks(readLatest(gateway))).isFalse();
  }

  @Test
  void theChecksEndAlthoughTheMatcherAlwaysHasATask() throws IOException {
    var match = new MatchLedger(new ScenarioLedger(4, BundleUpgradeTest.readRules("0.4.0")));
    match.putMember("m", PERSON);
    match.runMatcher();
    Cluster gateway = match.scenario.cluster.connectGateway(_ -> {});
    UpgradeSteps.runBlockingSteps(gateway);
    new EarlierFindings(gateway).flagNextReviews();
    var builder = new IndexBuilder(gateway);
    var matcher = new Matcher(gateway);

    for (int step = 0; step < 60 && UpgradeSteps.hasPendingChecks(readLatest(gateway)); step++) {
      match.sendPatient("p" + step, "Odile Tarrow; " + (1900 + step) + "-01-02");
      assertThat(readLatest(gateway).catalog().getMatchIndexes().getQueue().findOldestTime())
          .isPresent();
      if (!builder.advanceMatchIndexes()) {
        var _ = matcher.completeTasks(3);
      }
    }

    assertThat(UpgradeSteps.hasPendingChecks(readLatest(gateway))).isFalse();
  }

  @Test
  void patientsOfTheEarlierMatchPolicyAreGradedAgain() {
    var match = new MatchLedger(new ScenarioLedger(5, RuleBundles.readBundledSource()));
    match.putMember("m", "Margaret Okafor; 1941-11-03; female");
    match.sendPatient("nickname", "Peggy Okafor; 1941-03-11; female");
    match.sendPatient("namesake", "Margaret Miller; 1941-11-03; female");
    match.sendPatient("withoutFacts", "Margaret Bauer; 1941-11-03; female");
    for (String patientId : List.of("nickname", "namesake")) {
      match.scenario.ingestBatch(
          "lab",
          List.of(
              FactNotation.parseFact(patientId + " lab loinc:2823-3 1 value=4").toBuilder()
                  .setSourceId("lab")
                  .setPatientId(patientId)
                  .build()),
          OptionalLong.empty());
    }
    long before = match.runMatcher();
    assertThat(match.scenario.readAdvice("m").cannotAssess()).isEmpty();

    UpgradeSteps.runBlockingSteps(match.scenario.cluster.connectGateway(_ -> {}));
    assertThat(match.scenario.readAdvice("m").cannotAssess()).isNotEmpty();
    long after = match.runMatcher();

    Member member = match.scenario.readAdvice("m").member();
    assertThat(member.getProbablePatientsList())
        .containsExactly(MatchLedger.toIdentifier("nickname"));
    assertThat(match.listCandidates())
        .containsExactly("PROBABLE m nickname", "POSSIBLE m namesake", "POSSIBLE m withoutFacts");
    CandidateService candidates = match.ledger.getCandidates();
    assertThat(candidates.countPossiblePatients(ROOT, member, after)).isEqualTo(1);
    assertThat(candidates.countPossiblePatients(ROOT, member, before)).isZero();
    assertThat(
            match
                .ledger
                .getReads()
                .getAdvice(ROOT, "m", OptionalLong.of(before))
                .value()
                .cannotAssess())
        .isEmpty();
  }

  @Test
  void aNewClusterHasNoPendingChecks() {
    Cluster gateway = new ScenarioLedger().cluster.connectGateway(_ -> {});

    assertThat(UpgradeSteps.hasPendingChecks(readLatest(gateway))).isFalse();
  }

  private static Snapshot readLatest(Cluster gateway) {
    return new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
  }
}
