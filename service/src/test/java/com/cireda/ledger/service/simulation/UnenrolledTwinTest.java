package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.MatchLedger.parseStatement;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientOutcome.Status;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.collect.Collections2;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source registers a twin, who is no member, with the number of the sibling, who is. */
class UnenrolledTwinTest {
  private static final String SHARED_FIELDS = "; 1941-11-23; female; 4HX2KM7WP19";
  private static final String MEMBER_SSN = "521-48-8301";
  private static final String TWIN_SSN = "521-48-8302";

  private MatchLedger match = new MatchLedger(new ScenarioLedger());

  static Stream<Arguments> streamNames() {
    return Stream.of(
        Arguments.of("John Ray", "Jack Ray"),
        Arguments.of("Maria Ray", "Marya Ray"),
        Arguments.of("Mary Ann Fox", "Mary Fox"),
        Arguments.of("Mary Ann Fox", "Mary A Fox"),
        Arguments.of("Mary Fox", ""));
  }

  private static PatientStatement createStatement(
      String patientId, String name, boolean isMultipleBirth, String socialSecurityNumber) {
    PatientStatement plain = parseStatement(patientId, name + SHARED_FIELDS);
    return new PatientStatement(
        plain.identifiers(),
        plain.purpose(),
        plain.demographics(),
        plain.vitalStatus(),
        plain.statedAt(),
        PatientStatement.mergeStrongIds(
            plain.strongIds(),
            PatientStatement.formatStrongId("socialSecurityNumber", socialSecurityNumber).stream()
                .toList()),
        false,
        0,
        "",
        isMultipleBirth,
        List.of(),
        List.of());
  }

  private Status sendStatement(String sourceId, PatientStatement statement) {
    Status status = match.sendStatements(sourceId, false, statement).getFirst().status();
    match.runMatcher();
    return status;
  }

  /** The patient "p" is a probable candidate, or its link has a quarantine item. */
  private void assertStewardDecides() {
    if (match.findMemberId("p").isEmpty()) {
      assertThat(match.listCandidates()).containsExactly("PROBABLE m p");
    } else {
      assertThat(match.listItemPatientIds("lab")).containsExactly("p");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Jack Ray", ""})
  void aMinorNeedsTheSameName(String twinName) {
    String sharedFields = SHARED_FIELDS.replace("1941", "2019");
    match.putMember("m", "John Ray" + sharedFields);
    match.sendPatient("p", twinName + sharedFields);
    match.sendStatements("clinic", false, parseStatement("q", "John Ray" + sharedFields));

    assertThat(match.listCandidates()).containsExactly("PROBABLE m p");
  }

  private void assertEveryOrder(
      String memberName, PatientStatement member, PatientStatement patient, Runnable assertion) {
    List<Runnable> steps =
        List.of(
            () -> match.putMember("m", memberName + SHARED_FIELDS),
            () -> sendStatement("clinic", member),
            () -> sendStatement("lab", patient));
    for (List<Runnable> order : Collections2.permutations(steps)) {
      match = new MatchLedger(new ScenarioLedger());
      for (Runnable step : order) {
        step.run();
        match.runMatcher();
      }
      assertion.run();
    }
  }

  @ParameterizedTest
  @MethodSource("streamNames")
  @KnownIssue(value = "PM5", failure = "the twin's link")
  void aTwinOfWhomNoRecordTellsIsNotLinked(String memberName, String twinName) {
    match.putMember("m", memberName + SHARED_FIELDS);
    match.sendPatient("p", twinName + SHARED_FIELDS);

    assertThat(match.findMemberId("p")).as("the twin's link").isEmpty();
  }

  @ParameterizedTest
  @MethodSource("streamNames")
  void aMultipleBirthOfEitherSideNeedsASteward(String memberName, String twinName) {
    for (boolean isMemberMarked : List.of(true, false)) {
      assertEveryOrder(
          memberName,
          createStatement("c", memberName, isMemberMarked, ""),
          createStatement("p", twinName, !isMemberMarked, ""),
          this::assertStewardDecides);
    }
  }

  @ParameterizedTest
  @MethodSource("streamNames")
  void aSecondNumberThatDiffersNeedsASteward(String memberName, String twinName) {
    match.sendStatements("clinic", true, createStatement("m", memberName, false, MEMBER_SSN));
    sendStatement("lab", createStatement("p", twinName, false, TWIN_SSN));

    assertThat(match.listCandidates()).containsExactly("PROBABLE m p");
  }

  @ParameterizedTest
  @MethodSource("streamNames")
  void laterEvidenceOfThePatientNeedsASteward(String memberName, String twinName) {
    match.sendStatements("clinic", true, createStatement("m", memberName, false, MEMBER_SSN));
    sendStatement("lab", createStatement("p", twinName, false, ""));
    assertThat(match.findMemberId("p")).isEqualTo("m");

    assertThat(sendStatement("lab", createStatement("p", twinName, true, "")))
        .isEqualTo(Status.CONTRADICTED);
    assertThat(sendStatement("lab", createStatement("p", twinName, false, TWIN_SSN)))
        .isEqualTo(Status.CONTRADICTED);
    assertThat(sendStatement("lab", createStatement("p", twinName, false, MEMBER_SSN)))
        .isEqualTo(Status.LINKED);
  }

  @ParameterizedTest
  @MethodSource("streamNames")
  void laterEvidenceOfTheMemberNeedsASteward(String memberName, String twinName) {
    for (boolean isMultipleBirth : List.of(true, false)) {
      match = new MatchLedger(new ScenarioLedger());
      match.sendStatements("clinic", true, createStatement("m", memberName, false, ""));
      sendStatement("lab", createStatement("p", twinName, false, TWIN_SSN));
      assertThat(match.findMemberId("p")).isEqualTo("m");

      sendStatement(
          "clinic",
          createStatement("m", memberName, isMultipleBirth, isMultipleBirth ? "" : MEMBER_SSN));
      assertThat(match.listItemPatientIds("lab")).containsExactly("p");
    }
  }

  @ParameterizedTest
  @MethodSource("streamNames")
  void aTwinsExactNameLinksWithoutAnItem(String memberName) {
    assertEveryOrder(
        memberName,
        createStatement("c", memberName, true, ""),
        createStatement("p", memberName, true, ""),
        () -> {
          assertThat(match.findMemberId("p")).isEqualTo("m");
          assertThat(match.listItemPatientIds("lab")).isEmpty();
          assertThat(match.listItemPatientIds("clinic")).isEmpty();
        });
  }
}
