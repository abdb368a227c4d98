package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.FlatDecision;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.FeedIndexer;
import com.cireda.ledger.engine.writes.FeedKey;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.RowWrite;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.service.advice.AdviceAssembler;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.Pager;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.RowWrites;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.Staleness;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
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
 * The standing recommendations of all members, by the time since which they wait. Apply only adds
 * keys to the index, so a sync costs nothing more; a read checks each key, and {@link
 * #pruneNextKeys} removes outdated ones. A standing version is listed at the key of its first
 * waiting version.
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

  private static final List<Integer> SEVERITY_LISTS =
      List.of(Severity.INFO_VALUE, Severity.WARNING_VALUE, Severity.CRITICAL_VALUE);

  /** A null component selects any value. */
  public record Filter(
      @Nullable Severity severity,
      RecommendationView.@Nullable Disposition disposition,
      @Nullable Boolean isDelivered) {}

  /**
   * A standing recommendation.
   *
   * @param version without its evidence
   * @param waitingSince the system time since which it has been waiting for a decision
   * @param staleness null before engine version 5
   */
  public record Item(
      RecommendationVersion version,
      String memberName,
      RecommendationView.Disposition disposition,
      boolean isDelivered,
      long waitingSince,
      @Nullable Staleness staleness) {}

  /**
   * {@code sources}, which is null before engine version 5, tells whether an item may be missing.
   */
  public record WorklistPage(Page<Item> items, @Nullable Staleness sources) {}

  private record Selected(WorklistEntry entry, boolean isDelivered) {}

  private final Transactions transactions;

  /** By list and partition, where pruning continues. */
  private final Map<List<Integer>, byte[]> pruningKeys = new HashMap<>();

  private int pruningPartition;

  public Worklist(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  public WorklistPage listRecommendations(Principal user, Filter filter, PageRequest request) {
    Snapshot snapshot = transactions.beginRead(user, request.asOf());
    Page<Selected> page =
        isIndexed(snapshot, transactions.getLocalSnapshot().asOf())
            ? readIndexedPage(snapshot, filter, request)
            : null;
    // A replica may be further than this node's catalog.
    if (page == null || !isIndexed(snapshot, snapshot.cluster().commitBarrier().systemTime())) {
      var ranges = new ArrayList<>(List.of(MergedScan.Range.FEED));
      if (describesPresent(snapshot)) {
        ranges.add(MergedScan.Range.ofWorklist(FeedIndexer.EARLIER_VERSION_LIST));
      }
      page =
          readPage(
              snapshot,
              new MergedScan(snapshot, ranges, parseCursor(request)),
              filter,
              request.limit());
    }
    return describePage(user, snapshot, page);
  }

  /** As {@link #listRecommendations}, for one member. It reads no index. */
  public WorklistPage listMemberRecommendations(
      Principal user, String memberId, Filter filter, PageRequest request) {
    Snapshot snapshot = transactions.beginRead(user, request.asOf());
    byte[] firstKey = parseCursor(request);
    List<WorklistEntry> entries =
        WorklistEntry.readMemberEntries(
            snapshot,
            snapshot.getMember(memberId).getMemberId(),
            state ->
                (filter.severity() == null || filter.severity() == state.getSeverity())
                    && acceptsState(snapshot, state, filter));
    List<Selected> items =
        selectItems(snapshot, entries, filter).stream()
            .filter(item -> Arrays.compareUnsigned(item.entry().key().encode(), firstKey) >= 0)
            .toList();
    return describePage(
        user,
        snapshot,
        items.size() <= request.limit()
            ? new Page<>(snapshot.asOf(), items, null)
            : new Page<>(
                snapshot.asOf(),
                items.subList(0, request.limit()),
                HexFormat.of().formatHex(items.get(request.limit()).entry().key().encode())));
  }

  private WorklistPage describePage(Principal user, Snapshot snapshot, Page<Selected> page) {
    List<Item> items = describeItems(snapshot, page.items());
    transactions.auditMembers(
        user, "listRecommendations", items.stream().map(item -> item.version().getMemberId()));
    return new WorklistPage(
        new Page<>(page.asOf(), items, page.nextCursor()),
        describesPresent(snapshot) ? new AdviceAssembler(snapshot).judgeAllSources() : null);
  }

  /**
   * Returns the longest time for which a critical recommendation has been open and undelivered, or
   * zero.
   */
  public long measureUndeliveredMicros() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    var filter = new Filter(Severity.CRITICAL, RecommendationView.Disposition.OPEN, false);
    long earliestStart = snapshot.asOf();
    int limit = 1;
    for (String cursor = ""; cursor != null; limit = Math.min(2 * limit, BATCH_SIZE)) {
      Page<Selected> page =
          readIndexedPage(snapshot, filter, new PageRequest(OptionalLong.empty(), cursor, limit));
      for (Selected item : page.items()) {
        earliestStart = Math.min(earliestStart, item.entry().findUndeliveredStart(snapshot));
        // No later item has waited longer.
        if (earliestStart <= item.entry().getWaitingSince()) {
          return snapshot.asOf() - earliestStart;
        }
      }
      cursor = page.nextCursor();
    }
    return snapshot.asOf() - earliestStart;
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
    for (int list :
        Iterables.concat(SEVERITY_LISTS, List.of(FeedIndexer.UNDELIVERED_CRITICAL_LIST))) {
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
              ? Set.of()
              : WorklistEntry.selectLiveKeys(snapshot, keys);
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

  /** Before engine version 5, a delivery was permanent, and an item had no flags. */
  private static boolean describesPresent(Snapshot snapshot) {
    return snapshot.getEnvironment().isEnabled(EngineFeature.CONTINUED_WAITS);
  }

  private static Page<Selected> readIndexedPage(
      Snapshot snapshot, Filter filter, PageRequest request) {
    List<Integer> lists =
        filter.severity() == null ? SEVERITY_LISTS : List.of(filter.severity().getNumber());
    var scan =
        new MergedScan(
            snapshot, Lists.transform(lists, MergedScan.Range::ofWorklist), parseCursor(request));
    return readPage(snapshot, scan, filter, request.limit());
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
  private static Page<Selected> readPage(
      Snapshot snapshot, MergedScan scan, Filter filter, int limit) {
    var items = new ArrayList<Selected>();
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
      List<WorklistEntry> entries =
          WorklistEntry.readEntries(snapshot, keys, state -> acceptsState(snapshot, state, filter));
      for (Selected item : selectItems(snapshot, entries, filter)) {
        if (items.size() == limit) {
          return new Page<>(
              snapshot.asOf(), items, HexFormat.of().formatHex(item.entry().key().encode()));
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

  private static boolean acceptsState(Snapshot snapshot, RecommendationState state, Filter filter) {
    return (filter.disposition() == null || getDisposition(snapshot, state) == filter.disposition())
        && !(Boolean.FALSE.equals(filter.isDelivered()) && isDecided(snapshot, state));
  }

  /** A decision shows that its version was delivered, so only the others need a search. */
  private static List<Selected> selectItems(
      Snapshot snapshot, List<WorklistEntry> entries, Filter filter) {
    List<RecommendationVersion> undecided =
        entries.stream()
            .filter(entry -> !isDecided(snapshot, entry.state()))
            .map(WorklistEntry::version)
            .toList();
    Set<VersionId> held =
        describesPresent(snapshot)
            ? new HeldVersions(snapshot).selectHeld(undecided)
            : new Deliveries(snapshot).selectDelivered(undecided);
    return entries.stream()
        .map(entry ->
            new Selected(
                entry,
                isDecided(snapshot, entry.state()) || held.contains(VersionId.of(entry.version()))))
        .filter(item -> filter.isDelivered() == null || filter.isDelivered() == item.isDelivered())
        .toList();
  }

  private static boolean isDecided(Snapshot snapshot, RecommendationState state) {
    return describesPresent(snapshot)
        ? getDisposition(snapshot, state) != RecommendationView.Disposition.OPEN
        : state.hasDecision();
  }

  private static List<Item> describeItems(Snapshot snapshot, List<Selected> selected) {
    var states = new LinkedHashMap<String, MemberState>();
    selected.forEach(item -> states.put(item.entry().key().id(), item.entry().memberState()));
    Map<String, AdviceAssembler.RuleStaleness> stalenessByMember =
        describesPresent(snapshot)
            ? new AdviceAssembler(snapshot)
                .readStaleness(
                    List.copyOf(states.keySet()), id -> Objects.requireNonNull(states.get(id)))
            : Map.of();
    var items = new ArrayList<Item>();
    for (Selected item : selected) {
      WorklistEntry entry = item.entry();
      AdviceAssembler.RuleStaleness staleness = stalenessByMember.get(entry.key().id());
      items.add(
          new Item(
              entry.version(),
              snapshot.getMember(entry.key().id()).getDemographics().getName(),
              getDisposition(snapshot, entry.state()),
              item.isDelivered(),
              entry.getWaitingSince(),
              staleness == null ? null : staleness.getStaleness(entry.key().ruleId())));
    }
    return items;
  }

  private static RecommendationView.Disposition getDisposition(
      Snapshot snapshot, RecommendationState state) {
    return RecommendationView.Disposition.of(
        state.hasDecision() ? FlatDecision.of(state.getDecision()) : null, snapshot.asOf());
  }
}
