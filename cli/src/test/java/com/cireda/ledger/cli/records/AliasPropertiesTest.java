package com.cireda.ledger.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One PID-3 wrongly lists two people's numbers. A split or an enrolment then leaves each with their
 * own records.
 */
class AliasPropertiesTest {
  private static final int PAIR_COUNT = Integer.getInteger("records.historyCount", 20);
  private static final int DAY_COUNT = 4;
  private static final int SPLIT_DAY = 2;

  @RegisterExtension final SourceFactory sources = new SourceFactory();

  /** {@code controlId} gets the same history as {@code patientId}, without an alias. */
  private record Person(String patientId, String controlId, List<Event> history) {
    String formatNumber() {
      return patientId + "^^^EAST";
    }

    String formatInput(int day) {
      return day < history.size()
          ? history.get(day).formatInput(formatNumber(), "n" + patientId)
              + history.get(day).formatInput(controlId, "n" + controlId)
          : "";
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "HL7_.*")
  void separationEqualsNeverAliasing(RecordKind kind) throws IOException {
    Random random = SourceFactory.createRandom(kind);
    TestSource source = sources.createSource(kind);
    var people = new ArrayList<Person>();
    var aliases = new StringBuilder();
    for (List<String> ids : Lists.partition(source.enrollMembers(3 * PAIR_COUNT), 3)) {
      Person first = generatePerson(kind, ids.get(0), ids.get(1), random);
      Person second = generatePerson(kind, ids.get(0) + "second", ids.get(2), random);
      Collections.addAll(people, first, second);
      aliases.append(
          "MSH|^~\\&|APP|EAST|||20240101000000||ADT^A31|1|P|2.5.1\rPID|1||%s~%s\r"
              .formatted(first.formatNumber(), second.formatNumber()));
    }
    String earlyInput = formatDays(people, 0, SPLIT_DAY + 1);
    source.importText(kind.format, aliases + earlyInput);
    Lists.partition(people, 2)
        .forEach(pair -> {
          String secondId = pair.getLast().patientId();
          if (random.nextBoolean()) {
            source.linkPatient(secondId, secondId);
          } else {
            source.linkPatient(secondId, pair.getFirst().patientId());
            source.splitMembers(secondId, pair.getFirst().patientId());
          }
        });

    assertEqualToControls(source, people);
    source.importText(kind.format, earlyInput);
    source.importText(kind.format, formatDays(people, SPLIT_DAY + 1, DAY_COUNT));
    assertEqualToControls(source, people);
  }

  private static Person generatePerson(
      RecordKind kind, String patientId, String controlId, Random random) {
    return new Person(
        patientId,
        controlId,
        RecordModel.generateHistory(
            kind, random, RecordModel.listDistinctTimes(random.nextInt(1, DAY_COUNT + 1))));
  }

  private static String formatDays(List<Person> people, int firstDay, int endDay) {
    return IntStream.range(firstDay, endDay)
        .boxed()
        .flatMap(day -> people.stream().map(person -> person.formatInput(day)))
        .collect(Collectors.joining());
  }

  private static void assertEqualToControls(TestSource source, List<Person> people) {
    var violations = new Violations();
    for (Person person : people) {
      violations.checkEqual(
          source.readContents(person.patientId()),
          source.readContents(person.controlId()),
          Deliveries.joinLines(formatDays(List.of(person), 0, DAY_COUNT)));
    }
    violations.assertNone();
    Set<String> flaggedIds = source.readFlaggedIds();
    assertThat(people)
        .allSatisfy(person ->
            assertThat(flaggedIds.contains(person.patientId()))
                .as("%s is flagged", person.patientId())
                .isEqualTo(flaggedIds.contains(person.controlId())));
  }
}
