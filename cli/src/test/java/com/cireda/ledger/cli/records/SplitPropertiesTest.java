package com.cireda.ledger.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.records.RecordKind.Format;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A merge, any input and a split leave each person as if never merged, or flag them. */
class SplitPropertiesTest {
  private static final int GROUP_COUNT = Integer.getInteger("records.historyCount", 30);
  private static final int DAY_COUNT = 5;

  @RegisterExtension final SourceFactory sources = new SourceFactory();

  /** {@code controlId} gets the same history as {@code patientId}, and is never merged. */
  private record Person(String patientId, String controlId, List<Event> history) {}

  private enum ChangeKind {
    SOURCE_MERGE,
    STEWARD_MERGE,
    SPLIT
  }

  private record Change(int day, ChangeKind kind, Person retired, Person survivor) {}

  /** With {@code sharesNumber}, the records of all {@code people} have one number. */
  private record Group(
      List<Person> people, boolean sharesNumber, List<Change> changes, StringBuilder description) {}

  private interface GroupGenerator {
    Group generateGroup(RecordKind kind, Iterator<String> ids, Random random);
  }

  @ParameterizedTest
  @EnumSource
  void splitEqualsNeverMergingOrFlagsTheMember(RecordKind kind) throws IOException {
    checkGroups(kind, 2, SplitPropertiesTest::generatePair);
  }

  @ParameterizedTest
  @EnumSource
  void repeatedSplitsOfThreePeopleEqualNeverMergingOrFlagTheMember(RecordKind kind)
      throws IOException {
    checkGroups(kind, 3, SplitPropertiesTest::generateTriple);
  }

  private void checkGroups(RecordKind kind, int groupSize, GroupGenerator generator)
      throws IOException {
    Random random = SourceFactory.createRandom(kind);
    TestSource source = sources.createSource(kind);
    Iterator<String> ids = source.enrollMembers(2 * groupSize * GROUP_COUNT).iterator();
    List<Group> groups =
        Stream.generate(() -> generator.generateGroup(kind, ids, random))
            .limit(GROUP_COUNT)
            .toList();

    for (int day = 0; day < DAY_COUNT; day++) {
      var file = new StringBuilder();
      for (Group group : groups) {
        appendEvents(group, day, file);
      }
      source.importFiles(kind.format, List.of(file));
      changeIdentities(source, kind, groups, day);
    }

    Set<String> flaggedIds = source.readFlaggedIds();
    var violations = new Violations();
    int checkedCount = 0;
    for (Group group : groups) {
      for (Person person : group.people()) {
        if (!flaggedIds.contains(person.patientId())) {
          violations.checkEqual(
              source.readContents(person.patientId()),
              source.readContents(person.controlId()),
              group.description() + "\n  read " + person.patientId());
          checkedCount++;
        }
      }
    }
    violations.assertNone();
    assertThat(checkedCount)
        .as("unflagged people of %d groups", GROUP_COUNT)
        .isGreaterThan(GROUP_COUNT / 2);
  }

  private static Group generatePair(RecordKind kind, Iterator<String> ids, Random random) {
    int mergeDay = random.nextInt(2);
    Person survivor = generatePerson(kind, ids, Duration.ZERO, random);
    Person retired = generatePerson(kind, ids, Duration.ofMinutes(random.nextInt(2) * 30L), random);
    return new Group(
        List.of(survivor, retired),
        random.nextBoolean(),
        List.of(
            new Change(mergeDay, chooseMergeKind(random), retired, survivor),
            new Change(
                random.nextInt(mergeDay + 1, DAY_COUNT), ChangeKind.SPLIT, retired, survivor)),
        new StringBuilder());
  }

  /** Merges in a chain or a star, splits in either order, then merges and splits two again. */
  private static Group generateTriple(RecordKind kind, Iterator<String> ids, Random random) {
    List<Person> people =
        Stream.generate(() ->
                generatePerson(kind, ids, Duration.ofMinutes(random.nextInt(3) * 30L), random))
            .limit(3)
            .toList();
    Person survivor = people.getFirst();
    int firstSplitIndex = random.nextInt(1, 3);
    var shuffled = new ArrayList<>(people);
    Collections.shuffle(shuffled, random);
    return new Group(
        people,
        random.nextBoolean(),
        List.of(
            new Change(0, chooseMergeKind(random), people.get(2), people.get(random.nextInt(2))),
            new Change(1, chooseMergeKind(random), people.get(1), survivor),
            new Change(2, ChangeKind.SPLIT, people.get(firstSplitIndex), survivor),
            new Change(
                random.nextInt(2, 4), ChangeKind.SPLIT, people.get(3 - firstSplitIndex), survivor),
            new Change(3, ChangeKind.STEWARD_MERGE, shuffled.get(0), shuffled.get(1)),
            new Change(4, ChangeKind.SPLIT, shuffled.get(0), shuffled.get(1))),
        new StringBuilder());
  }

  private static ChangeKind chooseMergeKind(Random random) {
    return random.nextBoolean() ? ChangeKind.SOURCE_MERGE : ChangeKind.STEWARD_MERGE;
  }

  private static Person generatePerson(
      RecordKind kind, Iterator<String> ids, Duration offset, Random random) {
    List<Instant> times =
        RecordModel.listDistinctTimes(random.nextInt(1, DAY_COUNT + 1)).stream()
            .map(time -> time.plus(offset))
            .toList();
    return new Person(ids.next(), ids.next(), RecordModel.generateHistory(kind, random, times));
  }

  private static void appendEvents(Group group, int day, StringBuilder file) {
    for (Person person : group.people()) {
      if (day < person.history().size()) {
        Event event = person.history().get(day);
        Person numberOwner = group.sharesNumber() ? group.people().getFirst() : person;
        String input = event.formatInput(person.patientId(), "n" + numberOwner.patientId());
        file.append(input)
            .append(event.formatInput(person.controlId(), "n" + numberOwner.controlId()));
        group.description().append("\n  ").append(Deliveries.joinLines(input));
      }
    }
  }

  /** A delimited file cannot state a merge, so its source sends a FHIR Patient link. */
  private static void changeIdentities(
      TestSource source, RecordKind kind, List<Group> groups, int day) throws IOException {
    boolean isHl7 = kind.format == Format.HL7;
    Instant time = RecordModel.FIRST_TIME.plus(Duration.ofDays(day).plusHours(6));
    var merges = new StringBuilder();
    for (Group group : groups) {
      for (Change change : Iterables.filter(group.changes(), planned -> planned.day() == day)) {
        String retiredId = change.retired().patientId();
        String survivorId = change.survivor().patientId();
        switch (change.kind()) {
          case SPLIT -> source.splitMembers(retiredId, survivorId);
          case STEWARD_MERGE -> source.mergeMembers(retiredId, survivorId);
          case SOURCE_MERGE ->
              merges.append(
                  isHl7
                      ? Hl7Inputs.formatMerge(time, retiredId, survivorId)
                      : FhirInputs.formatMerge(retiredId, survivorId));
        }
        group
            .description()
            .append("\n  %s of %s and %s".formatted(change.kind(), retiredId, survivorId));
      }
    }
    source.importFiles(isHl7 ? Format.HL7 : Format.FHIR, List.of(merges));
  }
}
