package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.service.simulation.IdentityLedger.SOURCE_IDS;
import static com.cireda.ledger.service.simulation.IdentityLedger.addDeath;
import static com.cireda.ledger.service.simulation.IdentityLedger.listIdentifiers;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares people who are merged, and split one identifier at a time, with control members who get
 * the same writes and are never merged. The expected result so needs no model of a split.
 */
class SplitControlTest {
  private static final int SEED_COUNT = Integer.getInteger("split.seedCount", 400);

  private IdentityLedger ledger;
  private List<String> steps;
  private List<Person> people;
  private Random random;

  private final class Person {
    final String patientId;
    final String controlId;
    final Map<String, Demographics> statedBySource = new HashMap<>();
    String memberId;

    Person(String patientId) {
      this.patientId = patientId;
      controlId = "control-" + patientId;
      memberId = patientId;
      ledger.putMember(patientId, MARY);
      ledger.putMember(controlId, MARY);
      SOURCE_IDS.forEach(sourceId -> sendUpdate(sourceId, MARY));
    }

    void sendUpdate(String sourceId, Demographics stated) {
      // After a split, a source that disagrees about the birth date needs a steward's confirmation.
      if (ledger.sendUpdate(sourceId, patientId, stated) != PatientOutcome.Status.CONTRADICTED) {
        statedBySource.put(sourceId, stated);
        ledger.sendUpdate(sourceId, controlId, stated);
      }
    }

    List<String> listHolders() {
      return listIdentifiers(patientId).stream().map(id -> readHolder(id)).distinct().toList();
    }

    boolean isDivided() {
      return listHolders().size() > 1;
    }

    boolean isAlone() {
      return listHolders().equals(List.of(memberId))
          && ledger.readSnapshot().getMember(memberId).getIdentifiersCount() == SOURCE_IDS.size();
    }
  }

  @Test
  void separatedPersonEqualsTheirControl() {
    List<String> failures =
        IntStream.range(0, SEED_COUNT).mapToObj(this::runSeed).flatMap(Optional::stream).toList();

    assertThat(failures.stream().sorted(Comparator.comparingInt(String::length)).limit(12))
        .as("the shortest of %d failures", failures.size())
        .isEmpty();
  }

  private Optional<String> runSeed(int seed) {
    if (seed % 200 == 0) {
      ledger = new IdentityLedger();
    }
    random = new Random(31L * seed + 1000L * seed * seed);
    people = Stream.of("a" + seed, "b" + seed, "c" + seed, "d" + seed).map(Person::new).toList();
    steps = new ArrayList<>();
    for (int step = 0; step < 56; step++) {
      runStep(step);
      for (Person person : people) {
        Demographics expected = ledger.readDemographics(person.controlId);
        if (person.isAlone() && !ledger.readDemographics(person.memberId).equals(expected)) {
          return Optional.of(
              "%n%s is %s, expected %s, after %s"
                  .formatted(
                      person.memberId,
                      describeDates(ledger.readDemographics(person.memberId)),
                      describeDates(expected),
                      steps));
        }
      }
    }
    return Optional.empty();
  }

  private void runStep(int step) {
    Person person = pickRandom(people);
    switch (random.nextInt(11)) {
      case 0, 1, 2 -> updateSource(person, pickRandom(SOURCE_IDS));
      case 3 -> editMember(person, step);
      case 4, 5 -> mergeHolders(person, pickRandom(people));
      default -> splitIdentifiers(person, step);
    }
  }

  private void updateSource(Person person, String sourceId) {
    Demographics previous = person.statedBySource.get(sourceId);
    Demographics stated =
        random.nextBoolean()
            ? previous.toBuilder().setBirthDate(random.nextInt(1958, 1962) + "-03-04").build()
            : previous.hasDeceasedAt()
                ? previous.toBuilder().clearDeceasedAt().build()
                : addDeath(previous, random.nextInt(1, 4));
    steps.add(sourceId + "/" + person.patientId + " states " + describeDates(stated));
    person.sendUpdate(sourceId, stated);
  }

  /** A steward's edit of a shared member names no person, so it has no control. */
  private void editMember(Person person, int step) {
    if (!person.isAlone()) {
      return;
    }
    List<String> memberIds = List.of(person.memberId, person.controlId);
    Demographics current = ledger.readDemographics(person.controlId);
    boolean editsDeath = random.nextBoolean();
    if (editsDeath && current.hasDeceasedAt()) {
      memberIds.forEach(ledger::removeDeath);
      steps.add("remove the death of " + person.memberId);
    } else {
      Demographics.Builder edited =
          editsDeath
              ? addDeath(current, 10 + step).toBuilder()
              : current.toBuilder().setBirthDate(1900 + step + "-03-04");
      // An edit of the birth date restates the member's death at odd steps, and otherwise omits it.
      if (!editsDeath && step % 2 == 0) {
        edited.clearDeceasedAt();
      }
      memberIds.forEach(id -> ledger.editMember(id, edited.build()));
      steps.add("edit " + person.memberId + " " + describeDates(edited.build()));
    }
  }

  private void mergeHolders(Person from, Person into) {
    String fromId = ledger.readHolder(from.patientId);
    String intoId = ledger.readHolder(into.patientId);
    if (!fromId.equals(intoId)
        && people.stream()
            .noneMatch(
                p -> p.isDivided() && (p.memberId.equals(fromId) || p.memberId.equals(intoId)))) {
      steps.add("merge " + fromId + " into " + intoId);
      ledger.mergeMember(fromId, intoId);
    }
  }

  private void splitIdentifiers(Person person, int step) {
    List<Identifier> misplaced =
        listIdentifiers(person.patientId).stream()
            .filter(id -> !readHolder(id).equals(person.memberId))
            .toList();
    if (misplaced.isEmpty()) {
      return;
    }
    if (!person.isDivided() && random.nextBoolean()) {
      person.memberId = person.patientId + "-" + step;
    }
    List<Identifier> moved = random.nextBoolean() ? misplaced : List.of(pickRandom(misplaced));
    steps.add(
        "split "
            + moved.stream().map(Identifier::getSourceId).toList()
            + " into "
            + person.memberId);
    ledger.splitMember(readHolder(moved.getFirst()), moved, person.memberId);
  }

  private String readHolder(Identifier identifier) {
    return ledger.readSnapshot().getHolder(identifier.getSourceId(), identifier.getPatientId());
  }

  private <T> T pickRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static String describeDates(Demographics demographics) {
    long hoursAgo = (IdentityLedger.NOW - demographics.getDeceasedAt()) / IdentityLedger.HOUR;
    return demographics.getBirthDate().substring(0, 4)
        + (demographics.hasDeceasedAt() ? " died -" + hoursAgo + "h" : "");
  }
}
