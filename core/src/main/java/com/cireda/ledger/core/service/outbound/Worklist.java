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
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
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
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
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

  private static final int ROWS_PER_PARTITION = 8;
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
      RecommendationVersion version,
      String memberName,
      RecommendationView.Disposition disposition,
      boolean isDelivered) {}

  private final Transactions transactions;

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
              snapshot, List.of(Pager.ofTimeOrderedTable(snapshot, Table.FEED)), filter, request);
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

  /** Checks the next keys of each list in one partition. For one thread. */
  public void pruneNextKeys() {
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
              ? selectItems(snapshot, keys, new Filter(null, null, false)).keySet()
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
  }

  private static boolean isIndexed(Snapshot snapshot, long latestTime) {
    return snapshot.asOf() >= latestTime - PRUNING_DELAY_MICROS;
  }

  private static Page<Item> readIndexedPage(Snapshot snapshot, Filter filter, PageRequest request) {
    List<Integer> lists = ALL_LISTS.subList(0, ALL_LISTS.size() - 1);
    if (filter.severity() == Severity.CRITICAL && Boolean.FALSE.equals(filter.isDelivered())) {
      lists = List.of(FeedIndexer.UNDELIVERED_CRITICAL_LIST);
    } else if (filter.severity() != null) {
      lists = List.of(filter.severity().getNumber());
    }
    return readPage(
        snapshot,
        lists.stream().map(list -> createPager(snapshot, list)).toList(),
        filter,
        request);
  }

  private static Pager createPager(Snapshot snapshot, int list) {
    return Pager.ofAllPartitions(snapshot, Table.WORKLIST, new byte[] {(byte) list});
  }

  /** Each key of {@code pagers} is a {@link FeedKey} after that pager's prefix. */
  private static Page<Item> readPage(
      Snapshot snapshot, List<Pager> pagers, Filter filter, PageRequest request) {
    if (!request.cursor().matches("([0-9a-f]{2})*+")) {
      throw PageRequest.createCursorError();
    }
    byte[] start = HexFormat.of().parseHex(request.cursor());
    byte[] finalKey = Keys.encode(snapshot.asOf() + 1);
    var items = new ArrayList<Item>();
    for (int scannedCount = 0; Arrays.compareUnsigned(start, finalKey) < 0; ) {
      if (scannedCount >= MAX_SCANNED_KEY_COUNT) {
        return new Page<>(snapshot.asOf(), items, HexFormat.of().formatHex(start));
      }
      var scanned = new TreeSet<byte[]>(Arrays::compareUnsigned);
      byte[] end = finalKey;
      for (Pager pager : pagers) {
        var rows = new ArrayList<Row>();
        end =
            Comparators.min(
                end,
                removePrefix(
                    pager,
                    pager.scanRows(Bytes.concat(pager.from(), start), ROWS_PER_PARTITION, rows)),
                Arrays::compareUnsigned);
        rows.forEach(row -> scanned.add(removePrefix(pager, row.key())));
      }
      List<FeedKey> keys =
          scanned.headSet(end).stream()
              .map(FeedKey::decode)
              .filter(key ->
                  key.isIssue()
                      && (filter.severity() == null
                          || filter.severity().getNumber() == key.status()))
              .toList();
      for (List<FeedKey> batch : Lists.partition(keys, BATCH_SIZE)) {
        for (Map.Entry<FeedKey, Item> selected : selectItems(snapshot, batch, filter).entrySet()) {
          if (items.size() == request.limit()) {
            return new Page<>(
                snapshot.asOf(), items, HexFormat.of().formatHex(selected.getKey().encode()));
          }
          items.add(selected.getValue());
        }
        snapshot.cluster().releaseMemory();
      }
      scannedCount += scanned.headSet(end).size();
      start = end;
    }
    return new Page<>(snapshot.asOf(), items, null);
  }

  private static byte[] removePrefix(Pager pager, byte[] key) {
    return Arrays.copyOfRange(key, pager.from().length, key.length);
  }

  private static Map<FeedKey, Item> selectItems(
      Snapshot snapshot, List<FeedKey> keys, Filter filter) {
    Map<FeedKey, RecommendationView.Disposition> standing = selectStanding(snapshot, keys);
    standing
        .values()
        .removeIf(
            disposition -> filter.disposition() != null && disposition != filter.disposition());
    List<RecommendationVersion> versions =
        Streams.stream(
                snapshot.streamVersions(
                    standing.keySet().stream().map(FeedKey::toVersionId).toList()))
            .map(version ->
                Recommendations.removeEvidence(version).toBuilder().clearWatermarks().build())
            .toList();
    Set<VersionId> delivered = new Deliveries(snapshot).selectDelivered(versions);
    Iterator<RecommendationVersion> remaining = versions.iterator();
    var items = new LinkedHashMap<FeedKey, Item>();
    standing.forEach((key, disposition) ->
        items.put(
            key,
            new Item(
                remaining.next(),
                snapshot.getMember(key.id()).getDemographics().getName(),
                disposition,
                delivered.contains(key.toVersionId()))));
    items
        .values()
        .removeIf(
            item -> filter.isDelivered() != null && item.isDelivered() != filter.isDelivered());
    return items;
  }

  private static Map<FeedKey, RecommendationView.Disposition> selectStanding(
      Snapshot snapshot, List<FeedKey> keys) {
    Iterator<List<Row>> states =
        snapshot.streamRows(keys.stream().map(key -> snapshot.planStateRead(key.id())).toList());
    var standing = new LinkedHashMap<FeedKey, RecommendationView.Disposition>();
    for (FeedKey key : keys) {
      RecommendationState state =
          Recommendations.findStanding(Snapshot.parseState(states.next()), key.ruleId());
      if (state != null && state.getVersion() == key.version()) {
        standing.put(
            key,
            RecommendationView.Disposition.of(
                state.hasDecision() ? FlatDecision.of(state.getDecision()) : null,
                snapshot.asOf()));
      }
    }
    return standing;
  }
}
