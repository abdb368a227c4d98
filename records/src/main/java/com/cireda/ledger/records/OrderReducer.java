package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Folds new medication orders, their changes, and their ends. */
final class OrderReducer extends NumberedRecordReducer {
  private static final String STOPPED = "stopped";

  /** What a row's supplyDays count for each fill. */
  private static final int FILL_DAYS = 30;

  OrderReducer(ReductionContext context) {
    super(context);
  }

  /**
   * Releases before 0.3.0 stored an ending without a drug as a retraction. Its row replaces that.
   */
  static List<RowEvent> removeReplacedSeeds(List<RowEvent> events) {
    Set<Long> endingSeconds =
        events.stream()
            .filter(event -> event.getAction() == RecordEvent.Action.END && !event.hasContent())
            .map(event -> event.key().second())
            .collect(Collectors.toSet());
    return events.stream()
        .filter(event ->
            event.getAction() != RecordEvent.Action.SEED
                || event.hasContent()
                || !event.getDetails().getReadingKey().isEmpty()
                || !endingSeconds.contains(event.key().second()))
        .toList();
  }

  /** Release 0.3.0 let a discontinuation extend a held order. A release may also be missing. */
  @Override
  List<Fact> listContradictingVersions(RecordState record, RowEvent seed) {
    Fact stored = seed.fact();
    boolean followsEnding =
        seed.getDetails().getReadingKey().isEmpty()
            && record.latest.getAction() == RecordEvent.Action.END;
    return record
        .streamEffective()
        .filter(order ->
            followsEnding
                && order.getCode().equals(stored.getCode())
                && order.hasValidTo()
                && stored.hasValidTo()
                && order.getValidTo() < stored.getValidTo())
        .toList();
  }

  @Override
  boolean startsAnotherRecord(RecordState record, RowEvent event) {
    return event.isOriginal()
        && (hasEndedBefore(record, event) || !hasSameIssuer(record, event))
        && !isRepeat(record, event);
  }

  /** Another drug may be another order if it is new, in the same message, or has another start. */
  @Override
  boolean mayStartAnotherRecord(RecordState record, RowEvent event) {
    return (event.getAction() == RecordEvent.Action.START
            || event.key().sharesMessage(record.latest.key())
            || !(event.inheritsStart() || hasStart(record, event)))
        && record.isEffective()
        && !isRepeat(record, event)
        && !(record.latest.getDetails().getSynthetic()
            && record.latest.key().second() == event.key().second())
        && record
            .streamEffective()
            .noneMatch(order -> order.getCode().equals(event.fact().getCode()));
  }

  @Override
  Fact createFirstVersion(RecordState record, RowEvent event) {
    return event.getAction() == RecordEvent.Action.END ? completeEnd(event, record) : event.fact();
  }

  @Override
  void changeRecord(RecordState record, RowEvent event) {
    if (event.getAction() == RecordEvent.Action.END) {
      record.applyChange(
          event, order -> endOrder(order, record, applyRefills(order, record, event)));
      return;
    }
    if (event.getAction() == RecordEvent.Action.MENTION && isTerminated(record)) {
      if (!isRepeat(record, event) || statesLaterStart(record, event)) {
        disputeRestart(record, event);
      }
      return;
    }
    if (event.getAction() == RecordEvent.Action.START && isRepeat(record, event)) {
      if (hasEndedBefore(record, event)) {
        disputeRestart(record, event);
        return;
      }
      if (!record.latest.isOriginal() || record.versions.size() > 1) {
        return; // A resend does not undo a change.
      }
    }
    if (changesCodeInFuture(record, event)) {
      record.setVersions(Stream.of(record.versions.getFirst(), event.fact()));
      record.addDoubt(Dispute.Cause.FUTURE_CHANGE, event);
    } else {
      if (!hasStart(record, event)) {
        record
            .streamEffective()
            .filter(order ->
                order.getCode().equals(event.fact().getCode()) && isEarlyRenewal(order, event))
            .findFirst()
            .ifPresent(order -> record.renewals.add(new RecordState.Renewal(event, order)));
      }
      record.applyChange(
          event, order -> changeOrder(order, record, applyRefills(order, record, event)));
    }
  }

  /**
   * Returns {@code event} with the end of the approved refills, if it only repeats the end from
   * before their approval.
   */
  private static RowEvent applyRefills(Fact order, RecordState record, RowEvent event) {
    Fact row = event.fact();
    if (!row.hasValidTo() || !order.hasValidTo() || event.isOriginal()) {
      return event;
    }
    Predicate<RowEvent> hasSameEnd =
        other ->
            other.fact().getValidTo() == row.getValidTo()
                && other.fact().getCode().equals(order.getCode());
    // The end of a hold says nothing about the timing that its release resumes.
    Stream<RowEvent> earlier =
        record.statements.reversed().stream()
            .filter(other -> !other.fact().getQualifiersList().contains(STOPPED));
    List<RowEvent> fromApproval =
        Stream.concat(Stream.of(event), earlier)
            .takeWhile(hasSameEnd.or(OrderReducer::approvesRefills))
            .dropWhile(other -> !approvesRefills(other))
            .toList();
    if (fromApproval.stream().skip(1).noneMatch(hasSameEnd)
        || !row.getCode().equals(order.getCode())) {
      return event;
    }
    RowEvent approval = fromApproval.getFirst();
    int refillDays = Math.max(FILL_DAYS, approval.getDetails().getSupplyDays() - FILL_DAYS);
    long approvedEnd =
        hasSameEnd.test(approval)
            ? getRecordedTime(approval) + TimeUnit.DAYS.toMicros(refillDays)
            : approval.fact().getValidTo();
    long end =
        row.getQualifiersList().contains(STOPPED)
            ? Math.min(order.getValidTo(), getRecordedTime(event))
            : Math.max(order.getValidTo(), approvedEnd);
    if (end <= row.getValidTo()) {
      return event;
    }
    Fact extended =
        row.toBuilder()
            .setValidTo(end)
            .setValidToDate(end == order.getValidTo() ? order.getValidToDate() : "")
            .build();
    return new RowEvent(extended, event.sending(), event.key());
  }

  private static long getRecordedTime(RowEvent event) {
    return TimeUnit.SECONDS.toMicros(event.sending().getRecordedSecond());
  }

  private static boolean approvesRefills(RowEvent event) {
    return event.getAction() == RecordEvent.Action.REOPEN;
  }

  /** A renewed order has several courses, and a cancellation names one by its start. */
  @Override
  void cancelRecord(RecordState record, RowEvent event) {
    List<RecordState.Renewal> renewals =
        record.renewals.stream()
            .filter(renewal ->
                record
                    .streamEffective()
                    .anyMatch(order -> order.getCode().equals(renewal.previous().getCode())))
            .toList();
    int namedIndex = Iterables.indexOf(renewals, renewal -> renewal.event().hasSameStart(event));
    if (namedIndex < 0 && !renewals.isEmpty() && !hasStart(record, event)) {
      record.applyChange(event, order -> undoRenewal(order, renewals.getLast()));
      record.addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event);
    } else if (renewals.stream()
        .skip(namedIndex + 1L)
        .anyMatch(later -> isInEffect(later, record))) {
      record.addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event);
    } else if (namedIndex >= 0) {
      record.applyChange(event, order -> undoRenewal(order, renewals.get(namedIndex)));
    } else {
      record.renewals.clear();
      super.cancelRecord(record, event);
    }
  }

  private static boolean isInEffect(RecordState.Renewal renewal, RecordState record) {
    return record.streamEffective().anyMatch(order -> !undoRenewal(order, renewal).equals(order));
  }

  /** Keeps an ending that has since shortened the previous course. */
  private static Fact undoRenewal(Fact order, RecordState.Renewal renewal) {
    Fact previous = renewal.previous();
    boolean isShortened =
        order.hasValidTo()
            && order.getValidTo() != renewal.event().fact().getValidTo()
            && (!previous.hasValidTo() || order.getValidTo() <= previous.getValidTo());
    return isShortened || !FactContents.isActive(order) ? order : previous;
  }

  /** Whether the source has stopped, completed or cancelled the order. */
  private static boolean isTerminated(RecordState record) {
    return record.latest.getAction() == RecordEvent.Action.END
        || record.streamEffective().allMatch(order -> order.getQualifiersList().contains(STOPPED));
  }

  /** A row without a start has its recorded time instead. */
  private static boolean statesLaterStart(RecordState record, RowEvent event) {
    long startSecond = TimeUnit.MICROSECONDS.toSeconds(event.fact().getValidFrom());
    return startSecond != event.sending().getRecordedSecond()
        && startSecond > record.latest.sending().getRecordedSecond()
        && !hasStart(record, event);
  }

  /** Whether the order ran out before {@code event} starts, or a change has cut it shorter. */
  private static boolean hasEndedBefore(RecordState record, RowEvent event) {
    Fact row = event.fact();
    return record.versions.stream()
        .allMatch(order ->
            order.hasValidTo()
                && (order.getValidTo() < row.getValidFrom()
                    || (!record.latest.isOriginal()
                        && (!row.hasValidTo() || order.getValidTo() < row.getValidTo()))));
  }

  private boolean changesCodeInFuture(RecordState record, RowEvent event) {
    return event.inheritsStart()
        && event.fact().getValidFrom()
            > Math.max(
                context.systemTime(),
                TimeUnit.SECONDS.toMicros(event.sending().getRecordedSecond() + 1))
        && record
            .streamEffective()
            .anyMatch(order -> !order.getCode().equals(event.fact().getCode()));
  }

  private static Fact changeOrder(Fact order, RecordState record, RowEvent event) {
    Fact row = event.fact();
    if (!order.getCode().equals(row.getCode())) {
      return event.isOriginal() ? row : completeStart(event, order);
    }
    boolean statesRenewal =
        Stream.concat(record.statements.stream().skip(1), Stream.of(event))
            .anyMatch(other -> isEarlyRenewal(order, other) && other.hasSameStart(event));
    return statesRenewal ? PartialFacts.inheritStart(row, order) : completeStart(event, order);
  }

  /** A renewal that is sent in advance continues the current course. */
  private static boolean isEarlyRenewal(Fact order, RowEvent event) {
    long recordedAt = getRecordedTime(event);
    return event.isOriginal()
        && order.getValidFrom() < recordedAt
        && recordedAt < event.fact().getValidFrom();
  }

  /** An ending never extends an order. */
  private static Fact endOrder(Fact order, RecordState record, RowEvent ending) {
    Fact row = completeEnd(ending, record);
    if (!ending.hasContent()) {
      // A completion says that the last fill was dispensed, which a stated end already covers.
      boolean keepsEnd = order.hasValidTo() && ending.getDetails().getSupplyDays() > 0;
      return FactContents.isActive(order) && !keepsEnd
          ? PartialFacts.applyEnding(row, order)
          : order;
    }
    boolean hasEnded =
        order.hasValidTo()
            && order.getValidTo() < row.getValidTo()
            && order.getCode().equals(row.getCode())
            && (ending.inheritsStart() || row.getValidFrom() <= order.getValidTo());
    return hasEnded
        ? order
        : changeOrder(order, record, new RowEvent(row, ending.sending(), ending.key()));
  }

  /**
   * Returns the row of {@code ending} with the end that its order gives it. A transaction time that
   * repeats an earlier row's is not the ending's, and a completion need not repeat the refills.
   */
  private static Fact completeEnd(RowEvent ending, RecordState record) {
    Fact row = ending.fact();
    RecordEvent details = ending.getDetails();
    if (!details.hasSupplyDays()) {
      return row;
    }
    List<RowEvent> statements =
        record.statements.stream()
            .filter(other -> other.getAction() != RecordEvent.Action.END)
            .toList();
    long statedAt = row.getValidTo() - TimeUnit.DAYS.toMicros(details.getSupplyDays());
    long endedAt =
        statements.stream().anyMatch(other -> repeatsTransactionTime(ending, statedAt, other))
            ? Math.max(statedAt, getRecordedTime(ending))
            : statedAt;
    long end =
        details.getSupplyDays() == 0
            ? endedAt
            : Math.max(
                endedAt + TimeUnit.DAYS.toMicros(Math.min(FILL_DAYS, details.getSupplyDays())),
                computeSupplyEnd(ending, endedAt, statements));
    return end == row.getValidTo()
        ? row
        : row.toBuilder().setValidTo(end).clearValidToDate().build();
  }

  /** Returns when the fills of a completed order run out. */
  private static long computeSupplyEnd(
      RowEvent completion, long endedAt, List<RowEvent> statements) {
    int supplyDays = completion.getDetails().getSupplyDays();
    if (statements.isEmpty()) {
      return (completion.inheritsStart() ? endedAt : completion.fact().getValidFrom())
          + TimeUnit.DAYS.toMicros(supplyDays);
    }
    return Math.min(endedAt, findSupplyStart(statements))
        + TimeUnit.DAYS.toMicros(
            Math.max(supplyDays, statements.getLast().getDetails().getSupplyDays()));
  }

  /**
   * Fills count from the latest row that starts a course, approves refills or changes their number.
   */
  private static long findSupplyStart(List<RowEvent> statements) {
    long start = statements.getFirst().fact().getValidFrom();
    int statedDays = statements.getFirst().getDetails().getSupplyDays();
    for (RowEvent statement : statements) {
      int supplyDays = statement.getDetails().getSupplyDays();
      if (statement.isOriginal()) {
        start = statement.fact().getValidFrom();
      } else if (supplyDays > 0 && (approvesRefills(statement) || supplyDays != statedDays)) {
        start = Math.max(start, getRecordedTime(statement));
      }
      statedDays = supplyDays > 0 ? supplyDays : statedDays;
    }
    return start;
  }

  /** Release 0.4.0 kept a transaction time only as the start of an order without a timing. */
  private static boolean repeatsTransactionTime(RowEvent ending, long endedAt, RowEvent earlier) {
    String time = ending.getDetails().getTransactionTime();
    String earlierTime = earlier.getDetails().getTransactionTime();
    return !time.isEmpty()
        && (earlierTime.isEmpty()
            ? earlier.fact().getValidFrom() == endedAt
            : List.of(earlierTime.split(" ", -1)).contains(time));
  }
}
