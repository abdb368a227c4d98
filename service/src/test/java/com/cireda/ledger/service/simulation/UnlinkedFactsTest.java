package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.PatientDescription;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The facts of the unlinked patient "p" may be those of member "m". */
class UnlinkedFactsTest {
  private static final String PERSON = "Marta Okonkwo; 1966-06-15; female";
  private static final String NUMBER = "; 4HX2KM7WP19";
  private static final Identifier PHARMACY_PATIENT =
      Identifier.newBuilder().setSourceId("pharmacy").setPatientId("p").build();

  private final ScenarioLedger scenario = new ScenarioLedger();
  private final MatchLedger match = new MatchLedger(scenario);

  @BeforeEach
  void enrollMember() {
    scenario.enrollMember("m");
    match.putMember("m", PERSON + NUMBER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsConcludedFromTheirAbsenceUntilAStewardDecides(boolean isLinkedElsewhere) {
    scenario.ingestFacts(
        "m",
        "b order rx:6470 10; d condition icd:E11.9 10; o fill rx:7052 29 supply=30 source=pharmacy; s fill rx:83367 59 supply=30 source=pharmacy");
    assertThat(scenario.formatStanding("m", "opioid-benzodiazepine")).startsWith("1 critical");
    match.sendStatements("pharmacy", false, MatchLedger.parseStatement("p", PERSON));
    match.runMatcher();
    scenario.ingestFacts("p", "refill fill rx:7052 0 supply=30 source=pharmacy");
    match.runMatcher();

    scenario.advanceClock(2);

    assertThat(scenario.formatStanding("m", "opioid-benzodiazepine")).startsWith("1 critical");
    assertThat(scenario.formatStanding("m", "statin-gap")).isEqualTo("none");
    assertThat(
            scenario.ledger.getAuditTrail().listEdits(ROOT, "m", ScenarioLedger.FIRST_PAGE).items())
        .hasSize(2);

    if (isLinkedElsewhere) {
      scenario
          .ledger
          .getSetup()
          .enrollMembers(
              ROOT,
              List.of(
                  MatchLedger.parseMember("other", "Ann Bauer; 1950-02-03").toBuilder()
                      .addIdentifiers(PHARMACY_PATIENT)
                      .build()));
    } else {
      scenario
          .ledger
          .getMatches(null)
          .distinguishPatient(ROOT, "m", PHARMACY_PATIENT, "a namesake");
    }
    match.runMatcher();

    assertThat(scenario.formatStanding("m", "opioid-benzodiazepine")).isEqualTo("none");
    assertThat(scenario.formatStanding("m", "statin-gap")).isNotEqualTo("none");
    assertThat(scenario.readAdvice("m").cannotAssess()).isEmpty();
  }

  @Test
  void anAlertOnTheMembersOwnFactsIsStillIssued() {
    match.sendStatements("clinic", false, MatchLedger.parseStatement("p", PERSON));
    scenario.ingestFacts("p", "k lab loinc:2823-3 1 value=4");
    match.runMatcher();

    scenario.ingestFacts("m", "d order rx:860975 9; r lab loinc:33914-3 1 value=24");

    assertThat(scenario.formatStanding("m", "metformin-renal")).startsWith("1 critical");
  }

  @ParameterizedTest
  @ValueSource(strings = {"refused", "hint", "alias"})
  void aDescriptionThatIsNotThePatientsOwnFlagsTheMember(String kind) {
    match.sendPatient("p", "Rosa Diaz; 1950-02-03");
    scenario.ingestFacts("p", "r lab loinc:33914-3 1 value=24 source=lab");
    assertThat(scenario.readAdvice("m").cannotAssess()).isEmpty();
    // Only the number leads to the member.
    PatientStatement own = MatchLedger.parseStatement("p", "; 1966-06-15; " + NUMBER);
    PatientStatement.Purpose purpose =
        kind.equals("hint")
            ? PatientStatement.Purpose.HINT
            : kind.equals("alias")
                ? PatientStatement.Purpose.UPDATE
                : PatientStatement.Purpose.REFERENCE;
    boolean isAlias = kind.equals("alias");

    match.sendStatements(
        "lab",
        false,
        new PatientStatement(
            own.identifiers(),
            purpose,
            own.demographics(),
            PatientStatement.VitalStatus.UNCHANGED,
            OptionalLong.empty(),
            isAlias ? List.of() : own.strongIds(),
            false,
            0,
            "",
            false,
            List.of(),
            isAlias
                ? List.of(PatientDescription.newBuilder().addAllStrongIds(own.strongIds()).build())
                : List.of()));

    assertThat(scenario.readAdvice("m").cannotAssess()).isNotEmpty();
    assertThat(match.listCandidates()).containsExactly("PROBABLE m p");
  }
}
