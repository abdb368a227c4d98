package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.HOUR;
import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.service.simulation.IdentityLedger.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.transaction.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Compares members with a model that keeps each person's statements of death apart, whatever the
 * merges.
 */
class DeathModelTest {
  private static final int SEED_COUNT = Integer.getInteger("deaths.seedCount", 300);
  private static final List<String> SOURCE_IDS = List.of("ehr", "lab", "payer");

  private final IdentityLedger ledger = new IdentityLedger();
  private final List<String> steps = new ArrayList<>();
  private List<Person> people = List.of();

  private final class Person {
    final String id;
    final Map<String, Long> reportsBySource = new HashMap<>();
    final Set<Long> removedDates = new HashSet<>();
    @Nullable Long stewardDate;
    boolean isPayerLinked;

    /** Whether a steward has sent alive for a member that this person shared. */
    boolean mayBeDisputed;

    Person(String id) {
      this.id = id;
      ledger.putMember(id, MARY);
    }

    List<Identifier> listIdentifiers() {
      return SOURCE_IDS.stream()
          .limit(isPayerLinked ? 3 : 2)
          .map(sourceId -> Identifier.newBuilder().setSourceId(sourceId).setPatientId(id).build())
          .toList();
    }

    Set<Long> listDates() {
      return stewardDate != null ? Set.of(stewardDate) : listReportedDates();
    }

    Set<Long> listReportedDates() {
      return listIdentifiers().stream()
          .map(identifier -> reportsBySource.get(identifier.getSourceId()))
          .filter(date -> date != null && !removedDates.contains(date))
          .collect(Collectors.toSet());
    }

    List<Person> listFamily() {
      String holder = ledger.readHolder(id);
      return people.stream().filter(other -> ledger.readHolder(other.id).equals(holder)).toList();
    }
  }

  @Test
  void eachPersonHasTheDeathOfTheirOwnStatements() {
    ledger.sources.put(
        "payer",
        ledger
            .ledger
            .getAccess()
            .putSource(
                Principal.ROOT,
                Source.newBuilder().setSourceId("payer").setKind(Source.Kind.CLAIMS).build())
            .principal());
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(31L * seed + 1000L * seed * seed);
      steps.clear();
      people = Stream.of("a" + seed, "b" + seed, "c" + seed).map(Person::new).toList();
      for (int step = 0; step < 30; step++) {
        runStep(random);
        people.stream()
            .filter(person -> ledger.readHolder(person.id).equals(person.id))
            .forEach(this::checkMember);
      }
      Set<String> disputableIds =
          people.stream()
              .filter(person -> person.mayBeDisputed)
              .map(person -> person.id)
              .collect(Collectors.toSet());
      assertThat(
              IdentityLedger.listOpenItems(ledger.readSnapshot(), "ehr").stream()
                  .flatMap(item -> item.getPatientIdsList().stream())
                  .filter(id -> people.stream().anyMatch(person -> person.id.equals(id))))
          .as("flagged after %s", steps)
          .isSubsetOf(disputableIds);
    }
  }

  private void checkMember(Person survivor) {
    Demographics actual = ledger.readDemographics(survivor.id);
    List<Person> family = survivor.listFamily();
    Set<Long> dates =
        family.stream().flatMap(person -> person.listDates().stream()).collect(Collectors.toSet());
    if (actual.hasDeceasedAt()) {
      if (family.size() > 1) {
        family.forEach(person -> dates.addAll(person.listReportedDates()));
      }
      assertThat(dates)
          .as("dates of %s after %s", survivor.id, steps)
          .contains(actual.getDeceasedAt());
    } else if (family.size() == 1) {
      assertThat(dates).as("dates of the living %s after %s", survivor.id, steps).isEmpty();
    } else if (family.stream().noneMatch(person -> person.mayBeDisputed)) {
      family.forEach(person -> dates.removeAll(person.removedDates));
      assertThat(dates)
          .as("dates of the living family of %s after %s", survivor.id, steps)
          .isEmpty();
    }
  }

  private void runStep(Random random) {
    Person person = people.get(random.nextInt(people.size()));
    String holder = ledger.readHolder(person.id);
    String sourceId = SOURCE_IDS.get(random.nextInt(SOURCE_IDS.size()));
    long date = NOW - random.nextInt(1, 4) * HOUR;
    switch (random.nextInt(10)) {
      case 0, 1 -> sendReport(person, sourceId, date);
      case 2 -> sendReport(person, sourceId, null);
      case 3 -> recordDeath(person, date);
      case 4 -> removeDeath(person);
      case 5 -> linkPayer(person);
      case 6, 7 -> {
        String intoId = ledger.readHolder(people.get(random.nextInt(people.size())).id);
        if (!intoId.equals(holder)) {
          steps.add("merge " + holder + " into " + intoId);
          ledger.mergeMember(holder, intoId);
        }
      }
      default -> {
        if (!holder.equals(person.id)) {
          steps.add("restore " + person.id);
          ledger.splitMember(holder, person.listIdentifiers(), person.id);
        }
      }
    }
  }

  private void sendReport(Person person, String sourceId, @Nullable Long date) {
    steps.add(
        sourceId
            + " reports "
            + person.id
            + (date == null ? " without a death" : " " + formatDate(date)));
    person.reportsBySource.compute(sourceId, (_, _) -> date);
    ledger.sendStatement(
        null,
        sourceId,
        new PatientStatement(
            List.of(new PatientStatement.Id(person.id, "")),
            PatientStatement.Purpose.UPDATE,
            date == null ? MARY : MARY.toBuilder().setDeceasedAt(date).build(),
            date == null
                ? PatientStatement.VitalStatus.UNKNOWN
                : PatientStatement.VitalStatus.DECEASED,
            OptionalLong.empty(),
            List.of()));
  }

  /** A death that is stated for a shared member names no person, so it has no expected result. */
  private void recordDeath(Person person, long date) {
    if (person.listFamily().size() == 1) {
      steps.add("steward states " + person.id + " " + formatDate(date));
      if (person.stewardDate != null && person.stewardDate != date) {
        person.removedDates.add(person.stewardDate);
      }
      person.stewardDate = date;
      ledger.editMember(person.id, MARY.toBuilder().setDeceasedAt(date).build());
    }
  }

  /**
   * The model lacks the merge tree, so it edits only a person who is alone, or a survivor without a
   * death of its own.
   */
  private void removeDeath(Person person) {
    List<Person> family = person.listFamily();
    Member member = ledger.readSnapshot().getMember(person.id);
    if (family.size() == 1) {
      person.removedDates.addAll(person.listReportedDates());
      person.removedDates.addAll(person.listDates());
      person.stewardDate = null;
    } else if (family.size() == 2
        && member.getMergedInto().isEmpty()
        && member.getDemographics().hasDeceasedAt()
        && person.listDates().isEmpty()
        && person.removedDates.isEmpty()) {
      for (Person other : family) {
        other.mayBeDisputed = true;
        person.removedDates.addAll(List.copyOf(other.listReportedDates()));
        person.removedDates.addAll(other.listDates());
      }
    } else {
      return;
    }
    steps.add("steward removes the death of " + person.id);
    ledger.removeDeath(person.id);
  }

  private void linkPayer(Person person) {
    if (!person.isPayerLinked && ledger.readHolder(person.id).equals(person.id)) {
      steps.add("link the payer's " + person.id);
      person.isPayerLinked = true;
      ledger
          .ledger
          .getMatches(null)
          .linkPatients(
              Principal.ROOT,
              List.of(
                  Link.newBuilder()
                      .setMemberId(person.id)
                      .setIdentifier(person.listIdentifiers().getLast())
                      .build()),
              false,
              "crosswalk");
    }
  }

  private static String formatDate(long date) {
    return (date - NOW) / HOUR + "h";
  }
}
