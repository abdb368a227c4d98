package com.cireda.ledger.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.records.RecordKind.Format;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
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
  private static final int PAIR_COUNT = Integer.getInteger("records.historyCount", 30);
  private static final int DAY_COUNT = 5;

  @RegisterExtension final SourceFactory sources = new SourceFactory();

  /** {@code controlId} gets the same history as {@code patientId}, and is never merged. */
  private record Person(String patientId, String controlId, List<Event> history) {}

  private record Pair(
      Person survivor,
      Person retired,
      boolean sharesNumber,
      boolean isMergedBySource,
      int mergeDay,
      int splitDay,
      StringBuilder description) {}

  @ParameterizedTest
  @EnumSource
  void splitEqualsNeverMergingOrFlagsTheMember(RecordKind kind) throws IOException {
    Random random = SourceFactory.createRandom(kind);
    TestSource source = sources.createSource(kind);
    Iterator<String> ids = source.enrollMembers(4 * PAIR_COUNT).iterator();
    List<Pair> pairs =
        Stream.generate(() -> generatePair(kind, ids, random)).limit(PAIR_COUNT).toList();

    for (int day = 0; day < DAY_COUNT; day++) {
      var file = new StringBuilder();
      for (Pair pair : pairs) {
        appendEvents(pair, day, file);
      }
      source.importFiles(kind.format, List.of(file));
      changeIdentities(source, kind, pairs, day);
    }

    Set<String> flaggedIds = source.readFlaggedIds();
    var violations = new Violations();
    int checkedCount = 0;
    for (Pair pair : pairs) {
      for (Person person : List.of(pair.survivor(), pair.retired())) {
        if (!flaggedIds.contains(person.patientId())) {
          violations.checkEqual(
              source.readContents(person.patientId()),
              source.readContents(person.controlId()),
              pair.description() + "\n  read " + person.patientId());
          checkedCount++;
        }
      }
    }
    violations.assertNone();
    assertThat(checkedCount)
        .as("unflagged people of %d pairs", PAIR_COUNT)
        .isGreaterThan(PAIR_COUNT / 2);
  }

  private static Pair generatePair(RecordKind kind, Iterator<String> ids, Random random) {
    int mergeDay = random.nextInt(2);
    return new Pair(
        generatePerson(kind, ids, Duration.ZERO, random),
        generatePerson(kind, ids, Duration.ofMinutes(random.nextInt(2) * 30L), random),
        random.nextBoolean(),
        random.nextBoolean(),
        mergeDay,
        random.nextInt(mergeDay + 1, DAY_COUNT),
        new StringBuilder());
  }

  private static Person generatePerson(
      RecordKind kind, Iterator<String> ids, Duration offset, Random random) {
    List<Instant> times =
        RecordModel.listDistinctTimes(random.nextInt(1, DAY_COUNT + 1)).stream()
            .map(time -> time.plus(offset))
            .toList();
    return new Person(ids.next(), ids.next(), RecordModel.generateHistory(kind, random, times));
  }

  private static void appendEvents(Pair pair, int day, StringBuilder file) {
    for (Person person : List.of(pair.survivor(), pair.retired())) {
      if (day < person.history().size()) {
        Event event = person.history().get(day);
        Person numberOwner = pair.sharesNumber() ? pair.survivor() : person;
        String input = event.formatInput(person.patientId(), "n" + numberOwner.patientId());
        file.append(input)
            .append(event.formatInput(person.controlId(), "n" + numberOwner.controlId()));
        pair.description().append("\n  ").append(Deliveries.joinLines(input));
      }
    }
  }

  /** A delimited file cannot state a merge, so its source sends a FHIR Patient link. */
  private static void changeIdentities(
      TestSource source, RecordKind kind, List<Pair> pairs, int day) throws IOException {
    boolean isHl7 = kind.format == Format.HL7;
    Instant time = RecordModel.FIRST_TIME.plus(Duration.ofDays(day).plusHours(6));
    var merges = new StringBuilder();
    for (Pair pair : pairs) {
      String retiredId = pair.retired().patientId();
      String survivorId = pair.survivor().patientId();
      if (day == pair.splitDay()) {
        source.splitMembers(retiredId, survivorId);
        pair.description().append("\n  split");
      } else if (day == pair.mergeDay() && pair.isMergedBySource()) {
        merges.append(
            isHl7
                ? Hl7Inputs.formatMerge(time, retiredId, survivorId)
                : FhirInputs.formatMerge(retiredId, survivorId));
        pair.description().append("\n  merge by the source into ").append(survivorId);
      } else if (day == pair.mergeDay()) {
        source.mergeMembers(retiredId, survivorId);
        pair.description().append("\n  merge by a steward into ").append(survivorId);
      }
    }
    source.importFiles(isHl7 ? Format.HL7 : Format.FHIR, List.of(merges));
  }
}
