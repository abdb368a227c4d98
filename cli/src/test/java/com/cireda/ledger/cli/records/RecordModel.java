package com.cireda.ledger.cli.records;

import com.cireda.ledger.cli.records.Event.Action;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/** The life of one record at its source. It shares no code with the ledger. */
final class RecordModel {
  static final Instant FIRST_TIME = Instant.parse("2026-03-02T10:00:00Z");
  static final int VARIANT_COUNT = 3;

  /**
   * The record as its source sees it after {@code action}.
   *
   * @param issueCount how often the record has been issued, from 1
   * @param variant selects the drug, class or value
   * @param style selects one of the equivalent ways to send the action
   */
  record State(
      Action action,
      Instant time,
      int issueCount,
      int variant,
      Instant start,
      Optional<Instant> end,
      int style) {}

  private RecordModel() {}

  /** Returns {@code count} times that are one day apart. */
  static List<Instant> listDistinctTimes(int count) {
    return IntStream.range(0, count)
        .mapToObj(day -> FIRST_TIME.plus(Duration.ofDays(day)))
        .toList();
  }

  /** Returns a valid history with one event for each of the ascending {@code times}. */
  static List<Event> generateHistory(RecordKind kind, Random random, List<Instant> times) {
    var history = new ArrayList<Event>();
    var state = new State(Action.WITHDRAW, FIRST_TIME, 0, 0, FIRST_TIME, Optional.empty(), 0);
    for (Instant time : times) {
      state = applyAction(state, selectAction(kind, state, random), time, random);
      history.add(
          new Event(
              state.action(),
              time,
              state.start(),
              kind.formatTemplate(state),
              state.action() == Action.WITHDRAW
                  ? Optional.empty()
                  : Optional.of(kind.predictReading(state))));
    }
    return history;
  }

  /** Returns {@code history} up to its first withdrawal, so that no number is used again. */
  static List<Event> removeReissues(List<Event> history) {
    int length = 1;
    while (length < history.size() && history.get(length).action() != Action.ISSUE) {
      length++;
    }
    return history.subList(0, length);
  }

  private static Action selectAction(RecordKind kind, State state, Random random) {
    List<Action> actions;
    if (state.action() == Action.WITHDRAW) {
      actions = List.of(Action.ISSUE);
    } else if (state.end().isPresent()) {
      actions = List.of(Action.RESUME, Action.RESUME, Action.WITHDRAW);
    } else if (kind.canEnd()) {
      actions = List.of(Action.CHANGE, Action.END, Action.WITHDRAW);
    } else {
      actions = List.of(Action.CHANGE, Action.CHANGE, Action.WITHDRAW);
    }
    return actions.get(random.nextInt(actions.size()));
  }

  private static State applyAction(State before, Action action, Instant time, Random random) {
    boolean isIssue = action == Action.ISSUE;
    return new State(
        action,
        time,
        before.issueCount() + (isIssue ? 1 : 0),
        isIssue || action == Action.CHANGE ? random.nextInt(VARIANT_COUNT) : before.variant(),
        isIssue ? time.minus(Duration.ofHours(2)) : before.start(),
        action == Action.END ? Optional.of(time.minus(Duration.ofHours(1))) : Optional.empty(),
        random.nextInt(12));
  }
}
