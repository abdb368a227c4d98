package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.event.ActionBatches;
import com.cireda.ledger.engine.event.ActionBatches.CountedAction;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.AbridgedEvent;
import com.cireda.ledger.model.ActionSummary;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.SummarizedTimes;
import com.cireda.ledger.model.Verdict;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds one member's applied actions on the versions that pass a filter. It reads the newest
 * events, and of those that {@link ActionSummaries} cover only the ones whose actions the visitor
 * takes.
 */
final class ActionScan {
  /** Up to this size, reading every version shows which events need no scan, usually all. */
  private static final int MAX_LISTED_VERSION_BYTES = 2 << 20;

  /** The cost of unpacking one action, as bytes read. */
  private static final int ACTION_COST_BYTES = 256;

  /** Past this, an event that has an abridged copy is not read. */
  private static final int MAX_UNABRIDGED_EVENT_BYTES = 8 << 20;

  private static final ScanLimit EVENT_BATCH = new ScanLimit(64, 1 << 20);

  interface Visitor {
    /** If false, the newest action on a version stands for others by the same device. */
    boolean needsEachAction();

    /** {@code eventTime} is that of the {@code newest} of the actions. */
    void visitActions(
        VersionId id,
        String deviceId,
        long eventTime,
        int actionCount,
        Supplier<DecidedAction> newest);
  }

  private final KeyValueReader reader;
  private final String memberId;
  private final ActionFilter filter;
  private final Map<VersionId, Boolean> isSelectedByVersion = new HashMap<>();
  private long remainingBytes;
  private long eventBytes;
  private MemberEvent lastRead = MemberEvent.getDefaultInstance();

  ActionScan(KeyValueReader reader, String memberId, ActionFilter filter, long maxBytes) {
    this.reader = reader;
    this.memberId = memberId;
    this.filter = filter;
    remainingBytes = maxBytes;
  }

  /**
   * Visits the actions before {@code beforeTime}, newest first, until {@code maxBytes} are read.
   * Returns false if that limit ended the scan.
   */
  boolean visitActions(long beforeTime, Visitor visitor) {
    long earliestTime = filter.startTime() > 0 ? filter.startTime() : findEarliestTime();
    if (earliestTime >= beforeTime) {
      return true;
    }
    long summarizedTime =
        ActionSummaries.parseEndTime(
            ActionSummaries.planLastRead(0, memberId, beforeTime).execute(reader));
    if (!visitRange(Math.max(earliestTime, summarizedTime), beforeTime, visitor)) {
      return false;
    }
    if (summarizedTime <= earliestTime) {
      return true;
    }
    Set<RecordKey> records = filter.citedRecords();
    for (ActionSummary summary :
        records == null
            ? ActionSummaries.scanSummaries(reader, memberId, beforeTime)
            : ActionSummaries.scanCitingSummaries(reader, memberId, beforeTime, records)) {
      if (summary.getEndTime() <= earliestTime) {
        break;
      }
      if (remainingBytes <= 0) {
        return false;
      }
      // Outside of apply, another summary may have been stored since the range was read.
      if (summary.getEndTime() <= summarizedTime) {
        visitSummary(summary, visitor);
      }
    }
    return true;
  }

  /** Whether {@code decided} is one that a change of its version's evidence undermines. */
  static boolean isAppliedDecision(DecidedAction decided) {
    return decided.getVerdict().getReason() == Verdict.Reason.APPLIED
        && !decided.getAction().hasObservation();
  }

  private void visitSummary(ActionSummary summary, Visitor visitor) {
    remainingBytes -= summary.getSerializedSize();
    int[] selectedIndexes =
        IntStream.range(0, summary.getGroupsCount())
            .filter(index -> isSelected(toVersionId(summary.getGroups(index))))
            .toArray();
    if (selectedIndexes.length > 0 && visitor.needsEachAction()) {
      SummarizedTimes times = ActionSummaries.readTimes(reader, memberId, summary);
      var eventTimes = new TreeSet<Long>();
      for (int index : selectedIndexes) {
        long time = 0;
        for (long interval : times.getGroups(index).getIntervalsList()) {
          time += interval;
          eventTimes.add(time);
        }
      }
      eventTimes.descendingSet().forEach(time -> visitEvent(readEvent(time), visitor));
      return;
    }
    for (int index : selectedIndexes) {
      ActionSummary.Group group = summary.getGroups(index);
      VersionId id = toVersionId(group);
      long time = group.getLastEventTime();
      visitor.visitActions(
          id, group.getDeviceId(), time, group.getCount(), () -> readNewestAction(id, time));
    }
  }

  private VersionId toVersionId(ActionSummary.Group group) {
    return new VersionId(memberId, group.getRuleId(), group.getVersion());
  }

  private DecidedAction readNewestAction(VersionId id, long eventTime) {
    return ActionBatches.countActions(memberId, readEvent(eventTime)).reversed().stream()
        .map(CountedAction::action)
        .filter(decided ->
            isAppliedDecision(decided) && VersionId.of(memberId, decided.getAction()).equals(id))
        .findFirst()
        .orElseThrow();
  }

  private MemberEvent readEvent(long systemTime) {
    if (lastRead.getSystemTime() == systemTime) {
      return lastRead;
    }
    byte[] key = Keys.encode(memberId, systemTime);
    byte[] copy =
        eventBytes < MAX_UNABRIDGED_EVENT_BYTES ? null : reader.get(Table.ABRIDGED_EVENTS, key);
    byte[] row = copy != null ? copy : Objects.requireNonNull(reader.get(Table.EVENTS, key));
    remainingBytes -= row.length;
    eventBytes += row.length;
    lastRead =
        copy != null
            ? Messages.parse(AbridgedEvent.parser(), copy).getEvent()
            : FlatEvent.parseMessage(row);
    return lastRead;
  }

  /** Visits the events of a range without its summaries. Returns false if the limit ended that. */
  private boolean visitRange(long earliestTime, long beforeTime, Visitor visitor) {
    long endTime = beforeTime;
    while (endTime > earliestTime
        && remainingBytes > 0
        && eventBytes < MAX_UNABRIDGED_EVENT_BYTES) {
      endTime = visitEvents(earliestTime, endTime, visitor);
    }
    if (endTime <= earliestTime) {
      return true;
    }
    PeekingIterator<AbridgedEvent> copies =
        Iterators.peekingIterator(
            AbridgedEvents.scanCopies(reader, memberId, earliestTime, endTime).iterator());
    while (endTime > earliestTime && remainingBytes > 0) {
      long startTime =
          copies.hasNext() ? copies.peek().getEvent().getSystemTime() + 1 : earliestTime;
      endTime =
          startTime < endTime
              ? visitEvents(startTime, endTime, visitor)
              : Math.min(endTime, visitCopy(copies.next(), visitor));
    }
    // An end time of 1 means that no earlier decision exists.
    return endTime <= Math.max(earliestTime, 1);
  }

  /** Visits a batch of the newest events in the range, and returns the end time of the next. */
  private long visitEvents(long startTime, long endTime, Visitor visitor) {
    long nextEndTime = startTime;
    for (Row row :
        reader.scan(
            Table.EVENTS,
            Keys.encode(memberId, startTime),
            Keys.encode(memberId, endTime),
            EVENT_BATCH,
            true)) {
      remainingBytes -= row.value().length;
      eventBytes += row.value().length;
      MemberEvent event = FlatEvent.parseMessage(row.value());
      visitEvent(event, visitor);
      nextEndTime =
          Math.min(
              event.getSystemTime(), FlatState.of(event.getState()).findLastDecisionTime() + 1);
    }
    return nextEndTime;
  }

  /** Returns the end time of the next batch. */
  private long visitCopy(AbridgedEvent copy, Visitor visitor) {
    remainingBytes -= copy.getSerializedSize();
    visitEvent(copy.getEvent(), visitor);
    return copy.getPreviousDecisionTime() + 1;
  }

  RecommendationVersion readVersion(VersionId id) {
    byte[] stored = Objects.requireNonNull(reader.get(Table.VERSIONS, id.encodeKey()));
    remainingBytes -= stored.length;
    return Messages.parse(RecommendationVersion.parser(), stored);
  }

  /** Returns a system time that no selected version precedes. */
  private long findEarliestTime() {
    Predicate<RecommendationVersion> predicate = filter.predicate();
    if (predicate == null) {
      return 0;
    }
    long earliestTime = Long.MAX_VALUE;
    long listedBytes = 0;
    byte[] prefix = Keys.encode(memberId);
    for (Row row :
        RowScanner.scanRows(reader, Table.VERSIONS, prefix, Keys.getPrefixEnd(prefix), false)) {
      listedBytes += row.value().length;
      if (listedBytes > MAX_LISTED_VERSION_BYTES) {
        return 0;
      }
      RecommendationVersion version = Messages.parse(RecommendationVersion.parser(), row.value());
      if (isSelectedByVersion.computeIfAbsent(
          VersionId.of(version), _ -> predicate.test(version))) {
        earliestTime = Math.min(earliestTime, version.getSystemTime());
      }
    }
    return earliestTime;
  }

  private void visitEvent(MemberEvent event, Visitor visitor) {
    var selected = new ArrayList<CountedAction>();
    for (CountedAction counted : ActionBatches.countActions(memberId, event).reversed()) {
      remainingBytes -= (long) ACTION_COST_BYTES * counted.count();
      if (isSelected(counted.action())) {
        selected.add(counted);
      }
    }
    if (selected.isEmpty() || !visitor.needsEachAction()) {
      selected.forEach(counted -> visitAction(event, counted.action(), counted.count(), visitor));
      return;
    }
    for (DecidedAction decided : ActionBatches.unpackActions(memberId, event).reversed()) {
      if (isSelected(decided)) {
        visitAction(event, decided, 1, visitor);
      }
    }
  }

  private void visitAction(MemberEvent event, DecidedAction decided, int count, Visitor visitor) {
    visitor.visitActions(
        VersionId.of(memberId, decided.getAction()),
        event.getDeviceId(),
        event.getSystemTime(),
        count,
        () -> decided);
  }

  private boolean isSelected(DecidedAction decided) {
    return isAppliedDecision(decided) && isSelected(VersionId.of(memberId, decided.getAction()));
  }

  private boolean isSelected(VersionId id) {
    Predicate<RecommendationVersion> predicate = filter.predicate();
    return predicate == null
        || isSelectedByVersion.computeIfAbsent(id, _ -> predicate.test(readVersion(id)));
  }
}
