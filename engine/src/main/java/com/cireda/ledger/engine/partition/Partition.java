package com.cireda.ledger.engine.partition;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.actions.SyncApplication;
import com.cireda.ledger.engine.actions.SyncSlice;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.chart.ChartStore;
import com.cireda.ledger.engine.chart.DependencyRows;
import com.cireda.ledger.engine.chart.MessageArchive;
import com.cireda.ledger.engine.chart.RuleInputCache;
import com.cireda.ledger.engine.chart.SnapshotThresholds;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.evaluation.DueMemberScanner;
import com.cireda.ledger.engine.evaluation.EvaluationPreparer;
import com.cireda.ledger.engine.evaluation.Evaluator;
import com.cireda.ledger.engine.evaluation.Imports;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.member.HeadPreloader;
import com.cireda.ledger.engine.member.Heads;
import com.cireda.ledger.engine.member.MemberIdSet;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.member.PendingMembers;
import com.cireda.ledger.engine.reviews.ActionReviews;
import com.cireda.ledger.engine.reviews.ActionSummaries;
import com.cireda.ledger.engine.reviews.RepeatedCorrections;
import com.cireda.ledger.engine.reviews.ReviewCollector;
import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.summary.CachedCharts;
import com.cireda.ledger.engine.writes.FeedIndexer;
import com.cireda.ledger.engine.writes.FeedKey;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.engine.writes.WriteContext;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.Recomputation;
import com.cireda.ledger.model.ResolvedAction;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.model.RowWrite;
import com.cireda.ledger.model.Slice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one partition. One thread at a time applies slices, each after
 * the node's catalog has reached its entry. If a commit fails, discard the instance.
 */
public final class Partition {
  private final KeyValueReader reader;
  private final MemberCache memberCache;
  private final MemberStore store;
  private final PendingMembers pending;
  private final DueMemberScanner scanner;
  private final ChartStore charts;
  private final Evaluator evaluator;
  private final MemberUpdates memberUpdates;
  private final RecentRows recentRows;
  private final CachedCharts cachedCharts;

  /** The visited members whose cached state lacks a feed's facts. */
  private final MemberIdSet changedMemberIds = new MemberIdSet();

  /** {@code cacheBytes} bounds the members' heads, which no result depends on. */
  public Partition(
      int number,
      long cacheBytes,
      SnapshotThresholds thresholds,
      MemberCache memberCache,
      KeyValueReader reader) {
    this.memberCache = memberCache;
    this.reader = reader;
    pending = new PendingMembers(reader, cacheBytes);
    store = new MemberStore(reader, new Heads(cacheBytes), pending);
    recentRows = new RecentRows(cacheBytes / 4);
    cachedCharts =
        new CachedCharts(
            reader, memberCache, id -> store.getHeads().findLastAppendTime(Keys.encode(id)));
    scanner = new DueMemberScanner(reader);
    charts =
        new ChartStore(
            number,
            reader,
            new RuleInputCache(memberCache, thresholds, store::readCitedRecords),
            this::recordFacts);
    evaluator = new Evaluator(store, charts, pending, scanner);
    memberUpdates = new MemberUpdates(store, charts, evaluator);
    reader.visitRecentHistory(
        Table.EVENTS, new HeadPreloader(store.getHeads(), pending, cacheBytes));
  }

  /** Lists what {@code slice} takes from other holders, to be read at the preceding index. */
  public static List<Read> listImports(Catalog catalog, long systemTime, Slice slice) {
    var reads = new ArrayList<Read>();
    for (MemberUpdate update : slice.getMemberUpdatesList()) {
      reads.addAll(Imports.listReads(catalog, systemTime, update));
    }
    return reads;
  }

  /**
   * Applies an admitted entry's slice; {@code imported} answers {@link #listImports}. Returns the
   * rows that a sync's gateway needs.
   */
  public List<byte[]> applySlice(
      Catalog catalog,
      long systemTime,
      Slice slice,
      List<List<Row>> imported,
      KeyValueWriter transaction) {
    var writer = new RecentRowLoader(reader, transaction, store.getHeads(), recentRows);
    ApplyContext context = createContext(catalog, systemTime, writer);
    pending.prefetchDependencies(slice.getFactsList());
    charts.applyFacts(catalog, slice, context);
    MessageArchive.addMessages(slice.getArchivedList(), reader, context);
    DependencyRows.applySlice(slice, writer);
    memberUpdates.applyUpdates(catalog, slice, imported, context);

    List<byte[]> syncRows =
        slice.getMemberSyncsCount() > 0 || slice.hasDeviceSync()
            ? applySync(catalog, new SyncSlice(slice.toByteArray()), context)
            : List.of();
    charts.writeRefusalCounts(context);
    // Apply does not read its own uncommitted writes, so it visits a member once per slice.
    var recomputedIds = new HashSet<String>();
    for (Recomputation recomputation : slice.getRecomputationsList()) {
      if (recomputedIds.add(recomputation.getMemberId())) {
        try {
          evaluator.applyRecomputation(recomputation, context);
        } catch (RuntimeException | StackOverflowError | AssertionError e) {
          throw context.attributeFailure(recomputation.getMemberId(), e);
        }
      }
    }

    if (slice.hasReviewResolution()) {
      resolveReview(slice.getReviewResolution(), context);
    }
    for (ResolvedAction resolved : slice.getResolvedActionsList()) {
      ActionReviews.readUnseenCauses(resolved, reader).forEach(context.reviews()::addItems);
      if (context.environment().isEnabled(EngineFeature.REPEATED_CORRECTIONS)) {
        RepeatedCorrections.recordResolution(resolved.getMemberId(), context.systemTime(), writer);
      }
    }
    if (slice.hasAccessReview()) {
      context.reviews().addItems(slice.getAccessReview());
    }
    if (!slice.getChangeId().isEmpty() && context.writer() instanceof FeedIndexer feed) {
      feed.putKey(FeedKey.Kind.IDENTITY_CHANGE, slice.getChangeId());
    }
    slice.getRowWritesList().forEach(write -> applyRowWrite(write, writer));
    slice
        .getActionSummariesList()
        .forEach(write -> ActionSummaries.applyWrite(write, reader, context));
    if (slice.hasAudit()) {
      AuditRecord audit = slice.getAudit().toBuilder().setSystemTime(systemTime).build();
      writer.put(Table.AUDIT, Keys.encode(systemTime), audit.toByteArray());
      ListIndex.encodeKeys(audit)
          .forEach(key -> ListIndex.putKey(key, context.environment(), writer));
    }
    slice
        .getListIndexKeysList()
        .forEach(key -> ListIndex.putKey(key.toByteArray(), context.environment(), writer));
    context.reviews().writeReviews(systemTime, catalog, context.writer());
    writer.loadReplacedVersions(context);
    return syncRows;
  }

  /**
   * As {@link #applySlice}, for a slice of only a sync. Returns null, having changed nothing, if it
   * needs a read or an evaluation. It may run beside, or ahead of, earlier slices that concern
   * neither its members nor its device.
   */
  public @Nullable List<byte[]> tryApplySync(
      Catalog catalog, long systemTime, SyncSlice slice, KeyValueWriter writer) {
    ApplyContext context = createContext(catalog, systemTime, writer);
    List<byte[]> syncRows =
        new SyncApplication(store, evaluator, catalog, context, slice).applyFromHeads();
    context.reviews().writeReviews(systemTime, catalog, context.writer());
    return syncRows;
  }

  /**
   * As {@link #applySlice}, for a slice of only a sync, which {@link #tryApplySync} may have seen.
   */
  public List<byte[]> applySyncSlice(
      Catalog catalog, long systemTime, SyncSlice slice, KeyValueWriter transaction) {
    var writer = new RecentRowLoader(reader, transaction, store.getHeads(), recentRows);
    ApplyContext context = createContext(catalog, systemTime, writer);
    List<byte[]> syncRows = applySync(catalog, slice, context);
    charts.writeRefusalCounts(context);
    context.reviews().writeReviews(systemTime, catalog, context.writer());
    writer.loadReplacedVersions(context);
    return syncRows;
  }

  private List<byte[]> applySync(Catalog catalog, SyncSlice slice, ApplyContext context) {
    return new SyncApplication(store, evaluator, catalog, context, slice).applyWithReads();
  }

  /**
   * Caches what a visit needs of a member, on any thread. Every slice up to {@code committedTime}
   * must be committed.
   */
  public void prepareMember(Catalog catalog, long committedTime, String memberId) {
    if (memberCache.isEnabled() && !catalog.getSuspensions().isSuspended(memberId, committedTime)) {
      Environment environment = catalog.getEnvironments().get(committedTime);
      var _ = store.loadProfile(memberId, committedTime);
      charts.prepareSnapshot(memberId, store.readEvaluation(memberId), environment);
      var _ = cachedCharts.findOrDeriveChart(memberId, environment, committedTime);
    }
  }

  public int countChangedMembers() {
    return changedMemberIds.size();
  }

  /** Returns the visited members that a feed has changed and that are evaluated. Thread-safe. */
  public List<String> drainChangedMembers() {
    return changedMemberIds.toList().stream()
        .filter(id -> !pending.contains(id) && changedMemberIds.remove(id))
        .toList();
  }

  public CachedCharts getCachedCharts() {
    return cachedCharts;
  }

  public void planPrefetch(SyncSlice slice, ByteCache.Prefetch prefetch) {
    slice.planPrefetch(store.getHeads(), prefetch);
  }

  /** Caches a head, on any thread. Every slice up to {@code committedTime} must be committed. */
  public void loadHead(String memberId, long committedTime) {
    store.loadHead(Keys.encode(memberId), committedTime);
  }

  private ApplyContext createContext(Catalog catalog, long systemTime, KeyValueWriter writer) {
    Environment environment = catalog.getEnvironments().get(systemTime);
    return new ApplyContext(
        systemTime,
        environment,
        environment.isEnabled(EngineFeature.EVENT_FEED)
            ? new FeedIndexer(writer, systemTime, environment.engineVersion())
            : writer,
        new ReviewCollector(reader, environment),
        catalog.getSuspensions());
  }

  public MemberCache getMemberCache() {
    return memberCache;
  }

  public RecentRows getRecentRows() {
    return recentRows;
  }

  public PendingMembers getPendingMembers() {
    return pending;
  }

  public EvaluationPreparer getEvaluationPreparer() {
    return new EvaluationPreparer(reader, store, charts, pending);
  }

  public DueMemberScanner getDueMemberScanner() {
    return scanner;
  }

  private void recordFacts(
      HolderFacts group, boolean isEvaluated, boolean isBlind, WriteContext context) {
    boolean becamePending = !isEvaluated && pending.recordFacts(group, context);
    boolean isVisited =
        store
            .getHeads()
            .recordFacts(
                Keys.encode(group.getHolder()), context.systemTime(), isBlind, becamePending);
    if (isVisited && !isEvaluated) {
      var _ = changedMemberIds.add(group.getHolder());
    }
  }

  private static void applyRowWrite(RowWrite write, KeyValueWriter writer) {
    Table table = Table.valueOf(write.getTarget().name());
    if (write.hasValue()) {
      writer.put(table, write.getKey().toByteArray(), write.getValue().toByteArray());
    } else {
      writer.delete(table, write.getKey().toByteArray());
    }
  }

  /** The first resolution stands, so a resend changes nothing. */
  private void resolveReview(ReviewResolution resolution, ApplyContext context) {
    byte[] key = Keys.encode(resolution.getReviewId());
    if (reader.get(Table.REVIEW_RESOLUTIONS, key) == null) {
      var stamped = resolution.toBuilder().setSystemTime(context.systemTime()).build();
      context.writer().put(Table.REVIEW_RESOLUTIONS, key, stamped.toByteArray());
    }
  }
}
