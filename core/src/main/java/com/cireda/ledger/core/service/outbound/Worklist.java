package com.cireda.ledger.core.service.outbound;

import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.model.RowWrite;
import com.cireda.ledger.core.model.Severity;
import com.cireda.ledger.core.partition.FeedIndexer;
import com.cireda.ledger.core.partition.FeedKey;
import com.cireda.ledger.core.partition.FlatDecision;
import com.cireda.ledger.core.partition.Recommendations;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.PageRequest;
import com.cireda.ledger.core.service.Pager;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.RowWrites;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.view.Page;
import com.cireda.ledger.core.view.RecommendationView;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The standing recommendations of all members, oldest first. Apply only adds keys to the index, so
 * a sync costs nothing more; a read checks each key, and {@link #pruneNextKeys} removes outdated
 * ones.
 */
public final class Worklist {
  /**
   * A key is removed only once it has been outdated for this long, so that paging can use the
   * index.
   */
  private static final long PRUNING_DELAY_MICROS = TimeUnit.MINUTES.toMicros(10);

  private static final int BATCH_SIZE = 64;

  /** Bounds one request's work when a filter passes few items; the page is then short. */
  private static final int MAX_SCANNED_KEY_COUNT = 20_000;

  private static final List<Integer> ALL_LISTS =
      List.of(
          Severity.INFO_VALUE,
          Severity.WARNING_VALUE,
          Severity.CRITICAL_VALUE,
          FeedIndexer.UNDELIVERED_CRITICAL_LIST);

  /** A null component selects any value. */
  public record Filter(
      @Nullable Severity severity,
      RecommendationView.@Nullable Disposition disposition,
      @Nullable Boolean isDelivered) {}

  /** {@code version} has no evidence. */
  public record Item(
      FeedKey key,
      RecommendationVersion version,
      String memberName,
      RecommendationView.Disposition disposition,
      boolean isDelivered) {}

  /** From {@code asOf} on, no undelivered critical version has a key before {@code key}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Frontier(long asOf, byte[] key) {}

  private final Transactions transactions;

  /** A delivered or replaced version stays so, and need not be checked again until it is pruned. */
  private volatile Frontier frontier = new Frontier(0, Keys.FIRST);

  /** By list and partition, where pruning continues. */
  private final Map<List<Integer>, byte[]> pruningKeys = new HashMap<>();

  private int pruningPartition;

  public Worklist(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  public Page<Item> listRecommendations(Principal user, Filter filter, PageRequest request) {
    Snapshot snapshot = transactions.beginRead(user, request.asOf());
    Page<Item> page =
        isIndexed(snapshot, transactions.getLocalSnapshot().asOf())
            ? readIndexedPage(snapshot, filter, request)
            : null;
    // A replica may be further than this node's catalog.
    if (page == null || !isIndexed(snapshot, snapshot.cluster().commitBarrier().systemTime())) {
      page =
          readPage(
              snapshot, MergedScan.ofFeed(snapshot, parseCursor(request)), filter, request.limit());
    }
    transactions.auditMembers(
        user,
        "listRecommendations",
        page.items().stream().map(item -> item.version().getMemberId()));
    return page;
  }

  /**
   * Returns the age of the oldest critical recommendation that is open and undelivered, or zero.
   */
  public long measureUndeliveredMicros() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    var filter = new Filter(Severity.CRITICAL, RecommendationView.Disposition.OPEN, false);
    for (String cursor = ""; cursor != null; ) {
      Page<Item> page =
          readIndexedPage(snapshot, filter, new PageRequest(OptionalLong.empty(), cursor, 1));
      if (!page.items().isEmpty()) {
        return snapshot.asOf() - page.items().getFirst().version().getSystemTime();
      }
      cursor = page.nextCursor();
    }
    return 0;
  }

  /**
   * Checks the next keys of each list in one partition, and returns whether it removed any. For one
   * thread.
   */
  public boolean pruneNextKeys() {
    Snapshot latest = transactions.getLocalSnapshot();
    Snapshot snapshot = latest.rewindTo(latest.asOf() - PRUNING_DELAY_MICROS);
    int partition = pruningPartition;
    pruningPartition = (partition + 1) % snapshot.catalog().getPartitionCount();
    var proposal = new Proposal();
    boolean hasWrites = false;
    for (int list : ALL_LISTS) {
      Pager pager = createPager(snapshot, list);
      List<Integer> position = List.of(list, partition);
      List<Row> rows =
          snapshot.readRows(
              new Read.Scan(
                  partition,
                  Table.WORKLIST,
                  pruningKeys.getOrDefault(position, pager.from()),
                  pager.to(),
                  BATCH_SIZE,
                  false));
      pruningKeys.put(
          position,
          rows.size() < BATCH_SIZE ? pager.from() : Keys.getSuccessor(rows.getLast().key()));
      List<FeedKey> keys =
          rows.stream().map(row -> FeedKey.decode(removePrefix(pager, row.key()))).toList();
      Set<FeedKey> kept =
          list == FeedIndexer.UNDELIVERED_CRITICAL_LIST
              ? Set.copyOf(
                  Lists.transform(
                      selectItems(snapshot, keys, new Filter(null, null, false)), Item::key))
              : selectStanding(snapshot, keys).keySet();
      for (FeedKey key : Sets.difference(new LinkedHashSet<>(keys), kept)) {
        var _ =
            RowWrites.addWrite(
                proposal,
                partition,
                RowWrite.Target.WORKLIST,
                Bytes.concat(pager.from(), key.encode()));
        hasWrites = true;
      }
    }
    if (hasWrites) {
      var _ = snapshot.cluster().commitUnconditional(proposal);
    }
    return hasWrites;
  }

  private static boolean isIndexed(Snapshot snapshot, long latestTime) {
    return snapshot.asOf() >= latestTime - PRUNING_DELAY_MICROS;
  }

  private Page<Item> readIndexedPage(Snapshot snapshot, Filter filter, PageRequest request) {
    byte[] start = parseCursor(request);
    if (filter.severity() != Severity.CRITICAL || !Boolean.FALSE.equals(filter.isDelivered())) {
      List<Integer> lists =
          filter.severity() == null
              ? ALL_LISTS.subList(0, ALL_LISTS.size() - 1)
              : List.of(filter.severity().getNumber());
      return readPage(snapshot, scanLists(snapshot, lists, start), filter, request.limit());
    }
    Frontier known = frontier;
    boolean startsAtFrontier =
        snapshot.asOf() >= known.asOf() && Arrays.compareUnsigned(start, known.key()) <= 0;
    Page<Item> page =
        readPage(
            snapshot,
            scanLists(
                snapshot,
                List.of(FeedIndexer.UNDELIVERED_CRITICAL_LIST),
                startsAtFrontier ? known.key() : start),
            filter,
            request.limit());
    // An undelivered version has no decision, so the filter for open ones passes all of them.
    if (startsAtFrontier
        && (filter.disposition() == null
            || filter.disposition() == RecommendationView.Disposition.OPEN)) {
      frontier = new Frontier(snapshot.asOf(), findFirstKey(page));
    }
    return page;
  }

  /** Returns a key up to that of the first item on this page or a later one. */
  private static byte[] findFirstKey(Page<Item> page) {
    if (!page.items().isEmpty()) {
      return page.items().getFirst().key().encode();
    }
    return page.nextCursor() == null
        ? Keys.encode(page.asOf() + 1)
        : HexFormat.of().parseHex(page.nextCursor());
  }

  private static MergedScan scanLists(Snapshot snapshot, List<Integer> lists, byte[] start) {
    return new MergedScan(
        snapshot,
        Table.WORKLIST,
        lists.stream().map(list -> new byte[] {list.byteValue()}).toList(),
        start);
  }

  private static byte[] parseCursor(PageRequest request) {
    if (!request.cursor().matches("([0-9a-f]{2})*+")) {
      throw PageRequest.createCursorError();
    }
    return HexFormat.of().parseHex(request.cursor());
  }

  private static Pager createPager(Snapshot snapshot, int list) {
    return Pager.ofAllPartitions(snapshot, Table.WORKLIST, new byte[] {(byte) list});
  }

  /** Each key of {@code scan} is a {@link FeedKey}. */
  private static Page<Item> readPage(Snapshot snapshot, MergedScan scan, Filter filter, int limit) {
    var items = new ArrayList<Item>();
    for (int scannedCount = 0; scan.hasNext(); scannedCount += BATCH_SIZE) {
      List<Row> rows = scan.takeRows(BATCH_SIZE);
      if (scannedCount >= MAX_SCANNED_KEY_COUNT) {
        return new Page<>(snapshot.asOf(), items, HexFormat.of().formatHex(rows.getFirst().key()));
      }
      List<FeedKey> keys =
          rows.stream()
              .map(row -> FeedKey.decode(row.key()))
              .filter(key ->
                  key.isIssue()
                      && (filter.severity() == null
                          || filter.severity().getNumber() == key.status()))
              .toList();
      for (Item item : selectItems(snapshot, keys, filter)) {
        if (items.size() == limit) {
          return new Page<>(snapshot.asOf(), items, HexFormat.of().formatHex(item.key().encode()));
        }
        items.add(item);
      }
      snapshot.cluster().releaseMemory();
    }
    return new Page<>(snapshot.asOf(), items, null);
  }

  private static byte[] removePrefix(Pager pager, byte[] key) {
    return Arrays.copyOfRange(key, pager.from().length, key.length);
  }

  /** A decision shows that its version was delivered, so only the others need a search. */
  private static List<Item> selectItems(Snapshot snapshot, List<FeedKey> keys, Filter filter) {
    Map<FeedKey, RecommendationState> standing = selectStanding(snapshot, keys);
    standing
        .values()
        .removeIf(state ->
            (filter.disposition() != null
                    && getDisposition(snapshot, state) != filter.disposition())
                || (Boolean.FALSE.equals(filter.isDelivered()) && state.hasDecision()));
    Iterator<RecommendationVersion> stored =
        snapshot.streamVersions(standing.keySet().stream().map(FeedKey::toVersionId).toList());
    var versions = new LinkedHashMap<FeedKey, RecommendationVersion>();
    var undecided = new ArrayList<RecommendationVersion>();
    standing.forEach((key, state) -> {
      RecommendationVersion version =
          Recommendations.removeEvidence(stored.next()).toBuilder().clearWatermarks().build();
      versions.put(key, version);
      if (!state.hasDecision()) {
        undecided.add(version);
      }
    });
    Set<VersionId> held = new Deliveries(snapshot).selectDelivered(undecided);
    var items = new ArrayList<Item>();
    standing.forEach((key, state) -> {
      boolean isDelivered = state.hasDecision() || held.contains(key.toVersionId());
      if (filter.isDelivered() == null || filter.isDelivered() == isDelivered) {
        items.add(
            new Item(
                key,
                Objects.requireNonNull(versions.get(key)),
                snapshot.getMember(key.id()).getDemographics().getName(),
                getDisposition(snapshot, state),
                isDelivered));
      }
    });
    return items;
  }

  private static Map<FeedKey, RecommendationState> selectStanding(
      Snapshot snapshot, List<FeedKey> keys) {
    Iterator<List<Row>> states =
        snapshot.streamRows(keys.stream().map(key -> snapshot.planStateRead(key.id())).toList());
    var standing = new LinkedHashMap<FeedKey, RecommendationState>();
    for (FeedKey key : keys) {
      RecommendationState state =
          Recommendations.findStanding(Snapshot.parseState(states.next()), key.ruleId());
      if (state != null && state.getVersion() == key.version()) {
        standing.put(key, state);
      }
    }
    return standing;
  }

  private static RecommendationView.Disposition getDisposition(
      Snapshot snapshot, RecommendationState state) {
    return RecommendationView.Disposition.of(
        state.hasDecision() ? FlatDecision.of(state.getDecision()) : null, snapshot.asOf());
  }
}
