package com.cireda.ledger.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Properties of one patient's record under any order and grouping of its deliveries. */
class DeliveryPropertiesTest {
  private static final int HISTORY_COUNT = Integer.getInteger("records.historyCount", 40);
  private static final int ORDER_COUNT = 4;

  @RegisterExtension final SourceFactory sources = new SourceFactory();

  private final Deliveries deliveries = new Deliveries();
  private final Violations violations = new Violations();

  private record Run(String patientId, List<Event> events, String input) {
    List<Reading> predictReadings() {
      return events.getLast().reading().stream().toList();
    }
  }

  @ParameterizedTest
  @EnumSource
  void ordinaryHistoryMatchesTheModelAndOpensNoItem(RecordKind kind) throws IOException {
    Random random = SourceFactory.createRandom(kind);
    TestSource source = sources.createSource(kind);
    var runs = new ArrayList<Run>();
    for (String patientId : source.enrollMembers(HISTORY_COUNT)) {
      List<Event> history = RecordModel.removeReissues(generateHistory(kind, random));
      runs.add(new Run(patientId, history, deliveries.addEvents(history, patientId, random)));
    }

    // The second import repeats every file.
    for (int importCount = 0; importCount < 2; importCount++) {
      source.importFiles(kind.format, deliveries.files);
      Set<String> flaggedIds = source.readFlaggedIds();
      for (Run run : runs) {
        violations.checkEqual(
            source.readReadings(run.patientId()), run.predictReadings(), run.input());
        violations.checkEqual(
            flaggedIds.contains(run.patientId()) ? "an item" : "no item", "no item", run.input());
      }
      violations.assertNone();
      assertThat(source.readItems()).isEmpty();
    }
    assertThat(source.tryAdvanceWatermark()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void permutationBatchingOrRedeliveryGivesEqualFactsOrADispute(RecordKind kind)
      throws IOException {
    Random random = SourceFactory.createRandom(kind);
    TestSource source = sources.createSource(kind);
    Iterator<String> patientIds = source.enrollMembers(HISTORY_COUNT * ORDER_COUNT).iterator();
    var runsByHistory = new ArrayList<List<Run>>();
    while (patientIds.hasNext()) {
      List<Event> history = generateHistory(kind, random);
      var runs = new ArrayList<Run>();
      while (runs.size() < ORDER_COUNT) {
        String patientId = patientIds.next();
        List<Event> delivered = runs.isEmpty() ? history : shuffleWithRepeats(history, random);
        runs.add(new Run(patientId, history, deliveries.addEvents(delivered, patientId, random)));
      }
      runsByHistory.add(runs);
    }
    source.importFiles(kind.format, deliveries.files);

    Set<String> flaggedIds = source.readFlaggedIds();
    for (List<Run> runs : runsByHistory) {
      List<String> firstContents = null;
      for (Run run : runs) {
        if (!flaggedIds.contains(run.patientId())) {
          List<String> contents = source.readContents(run.patientId());
          firstContents = firstContents == null ? contents : firstContents;
          violations.checkEqual(contents, firstContents, run.input());
          violations.checkEqual(
              source.readReadings(run.patientId()), run.predictReadings(), run.input());
        }
      }
    }
    violations.assertNone();
    // Distinct times determine the order, so only a number that is used again can be ambiguous.
    assertThat(flaggedIds).hasSizeLessThan(HISTORY_COUNT * ORDER_COUNT / 2);
  }

  /** The histories have gaps and equal times, so the model predicts only what must not be lost. */
  @ParameterizedTest
  @EnumSource
  void acknowledgedRowIsEffectiveSupersededOrInAnItem(RecordKind kind) throws IOException {
    Random random = SourceFactory.createRandom(kind);
    TestSource source = sources.createSource(kind);
    List<Instant> days = RecordModel.listDistinctTimes(3);
    var runs = new ArrayList<Run>();
    for (String patientId : source.enrollMembers(HISTORY_COUNT * ORDER_COUNT)) {
      List<Instant> times =
          random.ints(random.nextInt(2, 6), 0, days.size()).sorted().mapToObj(days::get).toList();
      // An equal row is a redelivery, which states nothing new.
      var events =
          new ArrayList<>(
              RecordModel.generateHistory(kind, random, times).stream().distinct().toList());
      Collections.shuffle(events, random);
      List<Event> delivered = events.subList(random.nextInt(2), events.size());
      runs.add(new Run(patientId, delivered, deliveries.addEvents(delivered, patientId, random)));
    }
    source.importFiles(kind.format, deliveries.files);

    Set<String> flaggedIds = source.readFlaggedIds();
    int checkedRowCount = 0;
    for (Run run : runs) {
      if (!flaggedIds.contains(run.patientId())) {
        List<Reading> required = listUnsupersededReadings(kind, run.events());
        List<Reading> effective = source.readReadings(run.patientId());
        violations.checkEqual(
            effective.containsAll(required) ? required : effective, required, run.input());
        checkedRowCount += required.size();
      }
    }
    violations.assertNone();
    assertThat(checkedRowCount).isGreaterThan(HISTORY_COUNT / 2);
  }

  /**
   * A row is superseded by one with a later time. At an equal time it is superseded by a later
   * arrival, by a withdrawal or an ending, and, if it is an original, by any other action.
   */
  private static List<Reading> listUnsupersededReadings(RecordKind kind, List<Event> delivered) {
    var readings = new ArrayList<Reading>();
    for (Event row : delivered) {
      boolean isSuperseded = kind == RecordKind.HL7_VISIT && updatesClosedVisit(row, delivered);
      for (Event other : delivered) {
        boolean winsTie =
            delivered.indexOf(other) > delivered.indexOf(row) || getRank(other) > getRank(row);
        isSuperseded |=
            other.time().isAfter(row.time()) || (other.time().equals(row.time()) && winsTie);
      }
      if (!isSuperseded) {
        row.reading().ifPresent(readings::add);
      }
    }
    return readings;
  }

  /** An A08 undoes neither an A03 nor an A11, so a gap in the history can leave them standing. */
  private static boolean updatesClosedVisit(Event row, List<Event> delivered) {
    return row.action() == Event.Action.CHANGE
        && delivered.stream()
            .filter(other -> other.start().equals(row.start()) && other.action() != row.action())
            .max(
                Comparator.comparing(Event::time).thenComparingInt(DeliveryPropertiesTest::getRank))
            .filter(latest -> getRank(latest) > getRank(row))
            .isPresent();
  }

  private static int getRank(Event event) {
    return switch (event.action()) {
      case ISSUE -> 0;
      case CHANGE, RESUME -> 1;
      case END -> 2;
      case WITHDRAW -> 3;
    };
  }

  private static List<Event> generateHistory(RecordKind kind, Random random) {
    return RecordModel.generateHistory(
        kind, random, RecordModel.listDistinctTimes(random.nextInt(2, 7)));
  }

  private static List<Event> shuffleWithRepeats(List<Event> history, Random random) {
    var events = new ArrayList<>(history);
    random.ints(random.nextInt(3), 0, history.size()).mapToObj(history::get).forEach(events::add);
    Collections.shuffle(events, random);
    return events;
  }
}
