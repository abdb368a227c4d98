package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.UnknownRecords.Item.Reason;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.migration.IndexBuilder;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.Advice;
import com.google.common.collect.Collections2;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The member "ruth" and the lab's unlinked patient "p". */
class ProbableMatchTest {
  private static final String NAME = "Ruth Ann Okafor";
  private static final String BIRTH_DATE = "1941-11-23";
  private static final String NUMBER = "4HX2KM7WP19";
  private static final Identifier PATIENT =
      Identifier.newBuilder().setSourceId("lab").setPatientId("p").build();

  private final Map<Long, List<String>> answersByTime = new LinkedHashMap<>();
  private ScenarioLedger scenario = new ScenarioLedger();

  @AfterEach
  void checkEarlierAnswers() {
    answersByTime.forEach((time, expected) ->
        assertThat(
                listMatchedIds(
                    scenario
                        .ledger
                        .getReads()
                        .getAdvice(ROOT, "ruth", OptionalLong.of(time))
                        .value()))
            .isEqualTo(expected));
  }

  @ParameterizedTest
  @CsvSource({
    "Ruth Ann Okafor, 1941-11-23, '', true",
    "'OKAFOR, Rúth A.', 1941-11-23, '', true",
    "Ruth Miller, 1941-11-23, 4hx2-km7-wp19, true",
    "'', 1941, 4HX2KM7WP19, true",
    "Rose Okafor, 1941-11-23, '', false",
    "Okafor, 1941-11-23, '', false",
    "Ruth Ann Okafor, 1941, '', false",
    "Ruth Ann Okafor, 1941-11-24, 4HX2KM7WP19, true",
    "Ruth Ann Okafor, '', 4HX2KM7WP19, true",
    "Ruthie Okafro, 1941-11-23, '', true",
    "Ruth Miller, 1941-11-23, '', false",
    "Ruth Ann Okafor, 1941-11-24, '', false",
    "Ruth Ann Okafor, 1968-02-05, 4HX2KM7WP19, true",
    "Joseph Okafor, 1939-04-02, 4HX2KM7WP19, false"
  })
  void onlyAProbableMatchFlagsTheMember(
      String name, String birthDate, String number, boolean isMatch) {
    putMember(NAME, BIRTH_DATE);
    sendStatement("ruth", NAME, BIRTH_DATE, NUMBER);
    sendStatement("p", name, birthDate, number);
    sendResult("p");

    assertFlag(isMatch);
  }

  @ParameterizedTest
  @CsvSource({
    "Ruth Okafor, 1900-01-01, XXX-XX-4821",
    "Unknown Female, 1941-11-23, 999-99-9999",
    "Jane Doe, 1941-11-23, 123-45-6789"
  })
  void placeholdersNeverMatch(String name, String birthDate, String number) {
    putMember(name, birthDate);
    sendStatement("ruth", name, birthDate, number);
    sendStatement("p", name, birthDate, number);
    sendResult("p");

    assertFlag(false);
  }

  @Test
  void theLastStepOfAnyOrderRaisesTheFlag() {
    List<Runnable> steps =
        List.of(
            () -> putMember(NAME, BIRTH_DATE),
            () -> sendStatement("ruth", "", "", NUMBER),
            () -> sendStatement("p", "Ruth Miller", BIRTH_DATE, NUMBER),
            () -> sendResult("p"));
    for (List<Runnable> order : Collections2.permutations(steps)) {
      scenario = new ScenarioLedger();
      answersByTime.clear();
      // With another unlinked patient, each answer without a match is cached.
      sendStatement("other", "Al Bauer", "1950-02-03", "");
      sendResult("other");
      scenario.enrollMember("ruth");
      for (Runnable step : order) {
        assertFlag(false);
        step.run();
      }
      assertFlag(true);
    }
  }

  @Test
  void aPackageIsFlaggedAndKeepsItsWarning() {
    createMatch();
    scenario.ingestFacts("ruth", "d order rx:860975 9; r lab loinc:33914-3 1 value=24");

    assertThat(scenario.formatStanding("ruth", "metformin-renal")).startsWith("1 critical");
    assertThat(
            listMatchedIds(
                scenario.syncDevice("tablet", List.of(), 0).packages().getFirst().advice()))
        .containsExactly("p");
  }

  @ParameterizedTest
  @CsvSource({"ruth", "namesake"})
  void aLinkToAnyMemberEndsTheFlag(String memberId) {
    createMatch();
    assertFlag(true);

    var member =
        Member.newBuilder().setMemberId(memberId).setDemographics(toDemographics(NAME, BIRTH_DATE));
    scenario.ledger.getSetup().enrollMembers(ROOT, List.of(member.addIdentifiers(PATIENT).build()));

    assertFlag(false);
  }

  @Test
  void aDistinctionEndsTheFlagAlsoForLaterFacts() {
    createMatch();
    assertFlag(true);
    var matches = scenario.ledger.getMatches(null);
    assertThatThrownBy(() ->
            matches.distinguishPatient(
                ROOT, "ruth", PATIENT.toBuilder().setPatientId("q").build(), "Typo"))
        .hasMessageContaining("is not an unlinked candidate");

    matches.distinguishPatient(ROOT, "ruth", PATIENT, "Another address");
    assertFlag(false);
    matches.distinguishPatient(ROOT, "ruth", PATIENT, "Another address");
    scenario.ingestFacts("p", "k lab loinc:2823-3 1 value=4 source=lab");

    assertFlag(false);
  }

  @Test
  void aPatientOfAnEarlierReleaseIsFlaggedFromTheUpgradeOn() {
    scenario = new ScenarioLedger(3, RuleBundles.readBundledSource());
    createMatch();
    assertFlag(false);

    BundleUpgradeTest.upgradeCluster(scenario);
    new IndexBuilder(scenario.cluster.connectGateway(_ -> {})).indexUnlinkedCharts();

    assertFlag(true);
    assertThat(
            scenario
                .ledger
                .getPatients()
                .listUnlinkedPatients(ROOT, "lab", ScenarioLedger.FIRST_PAGE)
                .items())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"Ruth Miller, 1941-11-23", "Ruth Ann Okafor, 1941-11-24"})
  void aSurvivorHasTheMatchesOfItsMergedMember(String name, String birthDate) {
    putMember(name, birthDate);
    var duplicate =
        Member.newBuilder()
            .setMemberId("duplicate")
            .setDemographics(toDemographics(NAME, BIRTH_DATE));
    scenario.ledger.getSetup().enrollMembers(ROOT, List.of(duplicate.build()));
    var merge =
        IdentityChange.newBuilder()
            .setChangeId("merge")
            .setFromMemberId("duplicate")
            .setIntoMemberId("ruth");
    scenario.ledger.getIdentity().commitChange(ROOT, merge.build());
    sendStatement("other", "Ann Bauer", "1950-03-04", "");
    sendResult("other");
    assertFlag(false);

    sendStatement("p", NAME, BIRTH_DATE, "");
    sendResult("p");

    assertFlag(true);
  }

  @Test
  void aPrefetchedMemberWithoutAMatchNeedsNoReads() {
    putMember(NAME, BIRTH_DATE);
    sendStatement("p", "Ann Bauer", BIRTH_DATE, "");
    sendResult("p");
    Snapshot snapshot =
        new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
            .beginRead(ROOT, OptionalLong.empty());
    var matches = snapshot.catalog().getProbableMatches();
    long asOf = snapshot.asOf();
    assertThat(matches.needsReads("ruth", asOf)).isTrue();

    matches.prefetchMatches("ruth", asOf);

    assertThat(matches.needsReads("ruth", asOf)).isFalse();
  }

  private void createMatch() {
    putMember(NAME, BIRTH_DATE);
    sendStatement("p", NAME, BIRTH_DATE, "");
    sendResult("p");
  }

  private void putMember(String name, String birthDate) {
    scenario.enrollMember("ruth");
    var member =
        Member.newBuilder().setMemberId("ruth").setDemographics(toDemographics(name, birthDate));
    scenario.ledger.getSetup().enrollMembers(ROOT, List.of(member.build()));
  }

  private void sendStatement(String patientId, String name, String birthDate, String number) {
    PatientStatement statement =
        IdentityLedger.createUpdate(
            patientId,
            toDemographics(name, birthDate),
            PatientStatement.formatStrongId("medicareNumber", number).stream()
                .toArray(String[]::new));
    scenario
        .ledger
        .getPatients()
        .registerPatients(
            ROOT, "lab", List.of(statement), new PatientService.Options(false, false));
  }

  private void sendResult(String patientId) {
    scenario.ingestFacts(patientId, patientId + " lab loinc:33914-3 1 value=24 source=lab");
  }

  private void assertFlag(boolean isExpected) {
    Advice advice = scenario.readAdvice("ruth");
    assertThat(listMatchedIds(advice)).isEqualTo(isExpected ? List.of("p") : List.of());
    answersByTime.put(advice.freshness().systemTime(), listMatchedIds(advice));
  }

  private static List<String> listMatchedIds(Advice advice) {
    return advice.cannotAssess().stream()
        .filter(rule -> rule.ruleId().equals("metformin-renal"))
        .flatMap(rule -> rule.records().items().stream())
        .filter(item -> item.getReason() == Reason.UNLINKED_PATIENT)
        .map(item -> item.getFact().getPatientId())
        .toList();
  }

  private static Demographics toDemographics(String name, String birthDate) {
    return Demographics.newBuilder().setName(name).setBirthDate(birthDate).build();
  }
}
