package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.HOUR;
import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.service.simulation.IdentityLedger.NOW;
import static com.cireda.ledger.service.simulation.IdentityLedger.addDeath;
import static com.cireda.ledger.service.simulation.IdentityLedger.listIdentifiers;
import static com.cireda.ledger.service.simulation.IdentityLedger.withBirthDate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.patient.LifeDates;
import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.IdentityChange;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** People are merged and split repeatedly, into their former members and into new ones. */
class RepeatedSplitTest {
  private final IdentityLedger ledger = new IdentityLedger();
  private final List<String> steps = new ArrayList<>();
  private List<Person> people;

  private final class Person {
    final String patientId;
    String memberId;
    Demographics stated = MARY;
    Demographics expected = MARY;
    boolean hasStewardDeath;
    final Set<Long> removedDeaths = new HashSet<>();

    Person(String patientId) {
      this.patientId = patientId;
      memberId = patientId;
      ledger.putMember(patientId, MARY);
      ledger.sendUpdate("ehr", patientId, MARY);
    }

    String readHolder() {
      return ledger.readHolder(patientId);
    }

    boolean isAlone() {
      return people.stream().filter(other -> other.readHolder().equals(readHolder())).count() == 1;
    }
  }

  @Test
  void separatedPersonHasTheDemographicsOfTheirOwnWrites() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(31L * seed + 1000L * seed * seed);
      people = Stream.of("a" + seed, "b" + seed, "c" + seed).map(Person::new).toList();
      steps.clear();
      for (int step = 0; step < 28; step++) {
        runStep(random, step);
        for (Person person : people) {
          if (person.isAlone()) {
            assertThat(ledger.readDemographics(person.readHolder()))
                .as("%s after %s", person.patientId, steps)
                .isEqualTo(person.expected);
          }
        }
      }
    }
  }

  @Test
  void undoneMergeRestoresNoDeathThatWasRemovedBeforeIt() {
    List.of("a", "b", "c", "d").forEach(id -> ledger.putMember(id, MARY));
    ledger.sendUpdate("ehr", "a", addDeath(MARY, 5));
    ledger.sendUpdate("ehr", "c", addDeath(MARY, 9));
    ledger.putMember("d", addDeath(MARY, 7));
    ledger.mergeMember("c", "b");
    ledger.mergeMember("d", "b");
    ledger.removeDeath("b");
    ledger.sendUpdate("ehr", "c", MARY);
    ledger.mergeMember("a", "b");

    ledger.restoreMember("a");
    ledger.restoreMember("c");

    assertThat(ledger.readDemographics("b")).isEqualTo(MARY);
    assertThat(ledger.readDemographics("c")).isEqualTo(MARY);
  }

  @Test
  void ownCorrectionOutlivesAnotherPersonsLaterOne() {
    enrollChain();
    ledger.mergeMember("a", "b");
    ledger.sendUpdate("ehr", "a", withBirthDate("1960-03-04"));
    ledger.sendUpdate("ehr", "c", withBirthDate("1970-03-04"));

    ledger.splitMember(
        "b", Stream.of("a", "c").flatMap(id -> listIdentifiers(id).stream()).toList(), "a");
    ledger.restoreMember("c");

    assertThat(ledger.readDemographics("a")).isEqualTo(withBirthDate("1960-03-04"));
  }

  @Test
  void secondStepOfASplitIntoANewMemberRestoresNoRemovedDeath() {
    enrollChain();
    ledger.sendUpdate("ehr", "c", addDeath(MARY, 5));
    ledger.removeDeath("a");
    ledger.mergeMember("a", "b");

    ledger.splitMember("b", listIdentifiers("a"), "new");
    ledger.splitMember("b", listIdentifiers("c"), "new");

    assertThat(ledger.readDemographics("new")).isEqualTo(MARY);
  }

  @Test
  void strangersCorrectionLeavesAlthoughAnotherSourceStillStatesItsValue() {
    enrollChain();
    ledger.sendUpdate("lab", "a", MARY);
    ledger.sendUpdate("ehr", "c", withBirthDate("1970-03-04"));
    ledger.sendUpdate("ehr", "a", withBirthDate("1960-03-04"));
    ledger.sendUpdate("ehr", "c", MARY);

    ledger.restoreMember("c");

    assertThat(ledger.readDemographics("a")).isEqualTo(withBirthDate("1960-03-04"));
  }

  @Test
  void splitInTwoStepsKeepsAMergedMembersCorrection() {
    enrollChain();
    ledger.sendUpdate("ehr", "c", withBirthDate("1970-03-04"));
    ledger.mergeMember("a", "b");

    ledger.restoreMember("a");
    ledger.splitMember("b", listIdentifiers("c"), "a");

    assertThat(ledger.readDemographics("a")).isEqualTo(withBirthDate("1970-03-04"));
  }

  @Test
  void splitInTwoStepsKeepsTheDateOfDeath() {
    enrollChain();
    ledger.sendUpdate("lab", "b", addDeath(MARY, 5));
    ledger.sendUpdate("ehr", "b", addDeath(MARY, 9));
    ledger.mergeMember("b", "a");

    listIdentifiers("b").forEach(id -> ledger.splitMember("a", List.of(id), "b"));

    assertThat(ledger.readDemographics("b")).isEqualTo(addDeath(MARY, 5));
  }

  @Test
  void reversalKeepsTheDeathThatAStewardGaveAMergedMember() {
    List.of("a", "b").forEach(id -> ledger.putMember(id, MARY));
    ledger.sendUpdate("ehr", "a", addDeath(MARY, 5));
    ledger.editMember("b", addDeath(MARY, 9));
    ledger.mergeMember("b", "a");

    assertThat(ledger.sendUpdate("ehr", "a", MARY)).isEqualTo(PatientOutcome.Status.DEATH_DISPUTED);
    assertThat(ledger.readDemographics("a")).isEqualTo(addDeath(MARY, 9));

    ledger.restoreMember("b");
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitSeparatesNumbersThatOneStatementListed(boolean isLinkedFirst) {
    ledger.putMember("a", MARY);
    if (!isLinkedFirst) {
      resolveNumbers("a", "b");
    }
    ledger.putMember("b", MARY);
    ledger.mergeMember("b", "a");
    resolveNumbers("a", "b");
    assertThat(resolveNumbers("b")).isEqualTo("b");

    ledger.restoreMember("b");

    assertThat(resolveNumbers("b")).isEqualTo("b");
  }

  @Test
  void linkedNumberOutranksItsAliasOfAnUnlinkedOne() {
    resolveNumbers("a", "b");
    ledger.putMember("b", MARY);

    assertThat(resolveNumbers("b")).isEqualTo("b");
  }

  @Test
  void deathInASplitRequestIsAStewards() {
    enrollChain();
    ledger.commitChange(
        IdentityChange.newBuilder()
            .setKind(IdentityChange.Kind.SPLIT)
            .addAllIdentifiers(listIdentifiers("c"))
            .setDemographics(addDeath(MARY, 5)),
        "a",
        "new");
    ledger.mergeMember("new", "b");

    ledger.splitMember("b", listIdentifiers("c"), "new");

    assertThat(ledger.readDemographics("b")).isEqualTo(MARY);
    assertThat(ledger.readDemographics("new")).isEqualTo(addDeath(MARY, 5));
  }

  @Test
  void deathInASplitRequestMustMatchItsExistingTarget() {
    enrollChain();
    var split =
        IdentityChange.newBuilder()
            .setKind(IdentityChange.Kind.SPLIT)
            .addAllIdentifiers(listIdentifiers("c"))
            .setDemographics(addDeath(MARY, 5));
    assertThatThrownBy(() -> ledger.commitChange(split, "a", "c"))
        .hasMessageContaining("deceasedAt");

    ledger.sendUpdate("ehr", "c", addDeath(MARY, 5));
    ledger.commitChange(split, "a", "c");

    assertThat(ledger.readDemographics("c")).isEqualTo(addDeath(MARY, 5));
  }

  /** Returns the patient id of a statement in which each number has its own authority. */
  private String resolveNumbers(String... numbers) {
    var statement =
        new PatientStatement(
            Stream.of(numbers).map(id -> new PatientStatement.Id(id, "site-" + id)).toList(),
            PatientStatement.Purpose.UPDATE,
            MARY,
            PatientStatement.VitalStatus.UNCHANGED,
            OptionalLong.empty(),
            List.of());
    return ledger.sendStatement(null, "lab", statement).value().getFirst().patientId();
  }

  private void enrollChain() {
    people = Stream.of("a", "b", "c").map(Person::new).toList();
    ledger.mergeMember("c", "a");
  }

  private void runStep(Random random, int step) {
    Person person = people.get(random.nextInt(people.size()));
    switch (random.nextInt(8)) {
      case 0 -> correctBirthDate(person, 1960 + step + "-03-04");
      case 1 -> toggleReportedDeath(person, NOW - random.nextInt(1, 3) * HOUR);
      case 2 -> editMember(person, random, step);
      case 3, 4 -> mergeHolders(person, people.get(random.nextInt(people.size())));
      default ->
          splitPerson(
              random,
              person,
              random.nextBoolean() ? person.memberId : person.patientId + "-" + step);
    }
  }

  private void correctBirthDate(Person person, String birthDate) {
    steps.add("correct " + person.patientId + " to " + birthDate);
    person.stated = person.stated.toBuilder().setBirthDate(birthDate).build();
    person.expected = person.expected.toBuilder().setBirthDate(birthDate).build();
    ledger.sendUpdate("ehr", person.patientId, person.stated);
  }

  private void toggleReportedDeath(Person person, long deceasedAt) {
    if (person.stated.hasDeceasedAt()) {
      if (!person.hasStewardDeath
          && person.expected.getDeceasedAt() == person.stated.getDeceasedAt()) {
        person.expected = person.expected.toBuilder().clearDeceasedAt().build();
      }
      person.stated = person.stated.toBuilder().clearDeceasedAt().build();
    } else if (!person.expected.hasDeceasedAt()) {
      person.stated = person.stated.toBuilder().setDeceasedAt(deceasedAt).build();
      if (person.removedDeaths.stream()
          .noneMatch(date -> LifeDates.isSameDeath(date, deceasedAt))) {
        person.expected = person.expected.toBuilder().setDeceasedAt(deceasedAt).build();
      }
    }
    steps.add("report " + person.patientId + " deceased=" + person.stated.hasDeceasedAt());
    ledger.sendUpdate("ehr", person.patientId, person.stated);
  }

  /** A steward's edit of a shared member names no person, so it has no expected result. */
  private void editMember(Person person, Random random, int step) {
    if (person.isAlone() && person.expected.hasDeceasedAt() && random.nextBoolean()) {
      steps.add("remove the death of " + person.patientId);
      person.removedDeaths.add(person.expected.getDeceasedAt());
      if (person.stated.hasDeceasedAt()) {
        person.removedDeaths.add(person.stated.getDeceasedAt());
      }
      person.expected = person.expected.toBuilder().clearDeceasedAt().build();
      person.hasStewardDeath = false;
      ledger.removeDeath(person.readHolder());
    } else if (person.isAlone()) {
      boolean recordsDeath = random.nextBoolean() && !person.expected.hasDeceasedAt();
      steps.add("edit " + person.patientId + " recordsDeath=" + recordsDeath);
      Demographics.Builder edited = person.expected.toBuilder();
      person.expected =
          (recordsDeath
                  ? edited.setDeceasedAt(NOW - (10 + step) * HOUR)
                  : edited.setBirthDate(1930 + step + "-03-04"))
              .build();
      person.hasStewardDeath = person.expected.hasDeceasedAt();
      ledger.editMember(person.readHolder(), person.expected);
    }
  }

  private void mergeHolders(Person from, Person into) {
    if (!from.readHolder().equals(into.readHolder())) {
      steps.add("merge " + from.readHolder() + " into " + into.readHolder());
      ledger.mergeMember(from.readHolder(), into.readHolder());
    }
  }

  private void splitPerson(Random random, Person person, String targetId) {
    if (!person.readHolder().equals(person.memberId)) {
      String holder = person.readHolder();
      var identifiers = new ArrayList<>(listIdentifiers(person.patientId));
      Collections.shuffle(identifiers, random);
      for (var moved : Lists.partition(identifiers, random.nextInt(1, 3))) {
        steps.add(
            "split "
                + person.patientId
                + Lists.transform(moved, id -> id.getSourceId())
                + " into "
                + targetId);
        ledger.splitMember(holder, moved, targetId);
      }
      person.memberId = targetId;
    }
  }
}
