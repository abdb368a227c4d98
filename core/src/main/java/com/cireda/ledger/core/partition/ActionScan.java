package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.AbridgedEvent;
import com.cireda.ledger.core.model.DecidedAction;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.partition.ActionBatches.CountedAction;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.RowScanner;
import com.cireda.ledger.core.storage.ScanLimit;
import com.cireda.ledger.core.storage.Table;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Finds one member's applied actions on the versions that pass a filter. Its cost follows the syncs
 * that applied an action, not the member's other events or its versions.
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
    /** If false, the newest action of a citation stands for the others of its event. */
    boolean needsEachAction();

    void visitAction(MemberEvent event, DecidedAction decided, int actionCount);
  }

  private final KeyValueReader reader;
  private final String memberId;
  private final Predicate<RecommendationVersion> filter;
  private final Map<VersionId, Boolean> isSelectedByVersion = new HashMap<>();
  private long remainingBytes;
  private long eventBytes;

  ActionScan(
      KeyValueReader reader,
      String memberId,
      Predicate<RecommendationVersion> filter,
      long maxBytes) {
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
    long earliestTime = findEarliestTime();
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
      if (isSelectedByVersion.computeIfAbsent(VersionId.of(version), _ -> filter.test(version))) {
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
      selected.forEach(counted -> visitor.visitAction(event, counted.action(), counted.count()));
      return;
    }
    for (DecidedAction decided : ActionBatches.unpackActions(memberId, event).reversed()) {
      if (isSelected(decided)) {
        visitor.visitAction(event, decided, 1);
      }
    }
  }

  private boolean isSelected(DecidedAction decided) {
    return decided.getVerdict().getReason() == Verdict.Reason.APPLIED
        && !decided.getAction().hasObservation()
        && isSelectedByVersion.computeIfAbsent(
            VersionId.of(memberId, decided.getAction()), id -> filter.test(readVersion(id)));
  }
}
