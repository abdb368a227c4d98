package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.DecidedAction;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.RowScanner;
import com.cireda.ledger.core.storage.ScanLimit;
import com.cireda.ledger.core.storage.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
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

  private static final ScanLimit EVENT_BATCH = new ScanLimit(64, 1 << 20);

  private final KeyValueReader reader;
  private final String memberId;
  private final Predicate<RecommendationVersion> filter;
  private final Map<VersionId, Boolean> isSelectedByVersion = new HashMap<>();
  private long remainingBytes;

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
   */
  void visitActions(long beforeTime, BiConsumer<MemberEvent, DecidedAction> visitor) {
    long earliestTime = findEarliestTime();
    for (long endTime = beforeTime; endTime > earliestTime && remainingBytes > 0; ) {
      List<Row> rows =
          reader.scan(
              Table.EVENTS,
              Keys.encode(memberId, earliestTime),
              Keys.encode(memberId, endTime),
              EVENT_BATCH,
              true);
      endTime = 0;
      for (Row row : rows) {
        remainingBytes -= row.value().length;
        MemberEvent event = FlatEvent.parseMessage(row.value());
        visitEvent(event, visitor);
        endTime = Math.min(event.getSystemTime(), findLastDecisionTime(event) + 1);
      }
    }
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

  private void visitEvent(MemberEvent event, BiConsumer<MemberEvent, DecidedAction> visitor) {
    for (DecidedAction decided : ActionBatches.unpackActions(memberId, event).reversed()) {
      remainingBytes -= ACTION_COST_BYTES;
      if (decided.getVerdict().getReason() == Verdict.Reason.APPLIED
          && isSelectedByVersion.computeIfAbsent(
              VersionId.of(memberId, decided.getAction()), id -> filter.test(readVersion(id)))) {
        visitor.accept(event, decided);
      }
    }
  }

  private static long findLastDecisionTime(MemberEvent event) {
    long lastTime = 0;
    for (RecommendationState state : event.getState().getRecommendationsList()) {
      lastTime = Math.max(lastTime, state.getDecision().getSystemTime());
      lastTime = Math.max(lastTime, state.getPreviousDecision().getSystemTime());
    }
    return lastTime;
  }
}
