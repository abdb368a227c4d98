package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.catalog.LostIntervals;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.writes.FeedKey;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.identity.MergedIds;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.FeedEvent;
import com.cireda.ledger.service.view.ReviewView;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every event in the order of the log. A page reads all partitions at one log index, so no event
 * can appear later behind a cursor.
 */
public final class EventFeed {
  private static final int ROWS_PER_ROUND = 128;
  private static final int EARLIER_LIMIT_FACTOR = 4;

  /**
   * Bounds a request whose types pass few events. Its page may be empty, but its cursor advances.
   */
  private static final int MAX_ROUND_COUNT = 400;

  /** The same for one member's events, whose rows are known only once they are expanded. */
  private static final int MAX_MEMBER_ROUND_COUNT = 16;

  /**
   * Selects a page.
   *
   * @param memberId keeps the events that name this member or one merged into it, unless it is
   *     empty
   * @param sourceId names the source whose patient ids the consumer uses, or is empty
   */
  public record Query(
      FeedCursor after, Set<FeedEvent.Type> types, String memberId, String sourceId, int limit) {
    public Query(FeedCursor after, Set<FeedEvent.Type> types, String sourceId, int limit) {
      this(after, types, "", sourceId, limit);
    }

    boolean acceptsEvent(Snapshot snapshot, FeedEvent event) {
      Directory directory = snapshot.catalog().getDirectory();
      return types.contains(event.type())
          && (memberId.isEmpty()
              || event.listMemberIds().stream()
                  .anyMatch(id ->
                      id.equals(memberId)
                          || (!id.isEmpty()
                              && directory.resolveMerges(id, snapshot.asOf()).equals(memberId))));
    }
  }

  /**
   * An event, with what its consumer's source adds.
   *
   * @param patientIds those that the source has retired come last
   * @param acceptances those whose Tasks it creates or changes: its own, then the one it replaces
   */
  public record Item(
      FeedEvent event, FeedCursor cursor, List<String> patientIds, List<Acceptance> acceptances) {}

  /** {@code cursor} follows the items, and the other types' events that were skipped. */
  public record EventPage(long asOf, List<Item> items, FeedCursor cursor, boolean hasMore) {}

  private final Transactions transactions;

  public EventFeed(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  public EventPage listEvents(Principal user, OptionalLong asOf, Query query) {
    Snapshot snapshot = transactions.beginRead(user, asOf);
    checkCursor(transactions.getLocalSnapshot(), query.after());
    if (!query.sourceId().isEmpty()) {
      snapshot.getSource(query.sourceId());
    }
    EventPage page = readPage(snapshot, query);
    auditEvents(
        user,
        "listEvents",
        page.items().stream().flatMap(item -> item.event().listMemberIds().stream()).toList());
    List<LostIntervals.Interval> restores =
        !snapshot.getEnvironment().isEnabled(EngineFeature.RESTORE_CONFIRMATION)
            ? List.of()
            : snapshot.catalog().getLostIntervals().listIntervals(page.cursor().getSystemTime());
    return new EventPage(
        page.asOf(), page.items(), page.cursor().withRestores(restores), page.hasMore());
  }

  private static void checkCursor(Snapshot latest, FeedCursor cursor) {
    OptionalLong forkTime =
        cursor.findForkTime(latest.catalog().getLostIntervals().listIntervals(latest.asOf()));
    if (forkTime.isPresent()) {
      throw new LedgerException(
          LedgerException.Code.LOST_SYSTEM_TIME,
          "the cursor is from another restore; this cluster has its events up to the backup of %s and the later ones are lost"
              .formatted(Transactions.formatTime(forkTime.getAsLong())));
    }
    var _ = Transactions.rewindToRequested(latest, "the cursor at", cursor.getSystemTime());
    if (cursor.getSystemTime() > latest.asOf() + 1) {
      throw FeedCursor.createError();
    }
  }

  /** Reads for a webhook, with neither a barrier nor an audit record. */
  public EventPage readLocalPage(Query query) {
    return readPage(transactions.getLocalSnapshot(), query);
  }

  /** {@code memberIds} has an element for each event, which is empty if it names no member. */
  public void auditEvents(Principal reader, String operation, List<String> memberIds) {
    if (!memberIds.isEmpty()) {
      transactions.auditHolders(reader, operation, memberIds.stream(), "");
    }
  }

  private static EventPage readPage(Snapshot snapshot, Query query) {
    var scan = MergedScan.ofFeed(snapshot, query.after().key());
    ScanLimit limit = ScanLimit.ofPage(query.limit());
    var items = new ArrayList<Item>();
    long byteCount = 0;
    long addedBytes = 0;
    FeedCursor cursor = query.after();
    int maxRoundCount = query.memberId().isEmpty() ? MAX_ROUND_COUNT : MAX_MEMBER_ROUND_COUNT;
    for (int round = 0; round < maxRoundCount && scan.hasNext(); round++) {
      List<Row> rows = scan.takeRows(ROWS_PER_ROUND);
      List<Row> selected =
          rows.stream()
              .filter(row ->
                  !Collections.disjoint(
                      query.types(), FeedRows.listPossibleTypes(FeedKey.decode(row.key()))))
              .toList();
      Iterator<Iterator<FeedEvent>> expanded = new FeedRows(snapshot).expandRows(selected);
      for (Row row : selected) {
        Iterator<FeedEvent> events = expanded.next();
        int skipCount = Arrays.equals(row.key(), cursor.key()) ? cursor.skipCount() : 0;
        for (int index = Iterators.advance(events, skipCount); events.hasNext(); index++) {
          FeedEvent event = events.next();
          // An earlier release's page ignored the added bytes, so it ends only far beyond the
          // limit.
          long countedBytes =
              snapshot.getEnvironment().isEnabled(EngineFeature.SMALLER_PAGES)
                  ? byteCount + addedBytes
                  : Math.max(byteCount, addedBytes / EARLIER_LIMIT_FACTOR);
          if (limit.isReachedBy(items.size(), countedBytes)) {
            return new EventPage(snapshot.asOf(), items, new FeedCursor(row.key(), index), true);
          }
          if (query.acceptsEvent(snapshot, event)) {
            items.add(
                createItem(
                    snapshot, event, new FeedCursor(row.key(), index + 1), query.sourceId()));
            byteCount += countBytes(event);
            addedBytes += countAddedBytes(items.getLast());
          }
        }
      }
      // It stays at the last row, so that a restore loses it only together with an event.
      cursor = new FeedCursor(Keys.getSuccessor(rows.getLast().key()), 0);
    }
    return new EventPage(snapshot.asOf(), items, cursor, scan.hasNext());
  }

  /**
   * All events of an action have the patient ids of its own time, so a correction finds its task.
   */
  private static Item createItem(
      Snapshot snapshot, FeedEvent event, FeedCursor cursor, String sourceId) {
    if (sourceId.isEmpty()) {
      return new Item(event, cursor, List.of(), List.of());
    }
    ActionView action = event.findAction();
    Snapshot atEvent = snapshot.rewindTo(event.systemTime());
    List<Acceptance> acceptances =
        action == null
            ? List.of()
            : Stream.of(
                    Acceptance.findOwn(atEvent, event.type(), action),
                    Acceptance.findReplaced(atEvent, event.type(), action))
                .filter(Objects::nonNull)
                .toList();
    ActionView dated = acceptances.isEmpty() ? action : acceptances.getFirst().action();
    Snapshot then = snapshot.rewindTo(dated == null ? event.systemTime() : dated.systemTime());
    Member member = then.findMember(event.memberId());
    if (member != null
        && action == null
        && (!member.getMergedInto().isEmpty() || event.content() instanceof FeedEvent.Withdrawn)
        && then.getEnvironment().isEnabled(EngineFeature.MERGED_MEMBER_ADVICE)) {
      // The merge or split that withdraws a recommendation can also take the member's identifiers.
      member = then.rewindTo(then.asOf() - 1).findMember(event.memberId());
    }
    List<String> patientIds =
        Optional.ofNullable(member).stream()
            .flatMap(found -> found.getIdentifiersList().stream())
            .filter(identifier -> identifier.getSourceId().equals(sourceId))
            .map(Identifier::getPatientId)
            .toList();
    if (patientIds.size() > 1) {
      Map<Boolean, List<String>> idsByRetirement =
          patientIds.stream()
              .collect(Collectors.partitioningBy(id -> MergedIds.isRetired(then, sourceId, id)));
      patientIds =
          Stream.of(false, true)
              .flatMap(isRetired -> idsByRetirement.getOrDefault(isRetired, List.of()).stream())
              .toList();
    }
    return new Item(event, cursor, patientIds, acceptances);
  }

  /** Counts what an item takes from its member and its recommendation. */
  private static long countAddedBytes(Item item) {
    long byteCount = item.patientIds().stream().mapToLong(id -> id.length() + 3).sum();
    if (item.event().content() instanceof FeedEvent.Issued issued) {
      byteCount += issued.version().getSummaryBytes().size();
    }
    return byteCount
        + item.acceptances().stream()
            .mapToLong(accepted -> accepted.version().getSerializedSize())
            .sum();
  }

  private static int countBytes(Action action) {
    boolean hasText =
        !action.getNote().isEmpty()
            || !action.getOverrideReason().isEmpty()
            || !action.getInvalidCause().isEmpty()
            || action.getExtraFieldsCount() > 0
            || action.hasObservation();
    return hasText
        ? action.getSerializedSize()
        : action.getPackageId().length() + action.getRecommendationId().length();
  }

  /** Counts the parts that can be large. */
  private static int countBytes(FeedEvent event) {
    return switch (event.content()) {
      case FeedEvent.Changed(IdentityChange change) -> change.getSerializedSize();
      case FeedEvent.Decided decided -> countBytes(decided.action().action());
      case FeedEvent.Reviewed(ReviewView review) ->
          review.action().action().getSerializedSize()
              + (review.resolution() == null ? 0 : review.resolution().getSerializedSize());
      default -> 0;
    };
  }
}
