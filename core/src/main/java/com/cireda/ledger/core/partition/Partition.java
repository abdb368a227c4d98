package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.catalog.LostIntervals;
import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.AuditRecord;
import com.cireda.ledger.core.model.DeviceSync;
import com.cireda.ledger.core.model.Evaluation;
import com.cireda.ledger.core.model.HolderFacts;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.MemberState;
import com.cireda.ledger.core.model.MemberSync;
import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.model.PackageRecord;
import com.cireda.ledger.core.model.Recomputation;
import com.cireda.ledger.core.model.ReviewResolution;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * The deterministic state machine of one partition. One thread at a time applies slices, each after
 * the node's catalog has reached its entry. If a commit fails, discard the instance.
 */
public final class Partition {
  private final KeyValueReader reader;
  private final MemberStore store;
  private final PendingMembers pending;
  private final DueMemberScanner scanner;
  private final ChartStore charts;
  private final Evaluator evaluator;
  private final MemberUpdates memberUpdates;
  private final ChangeTimes changeTimes = new ChangeTimes();

  /** {@code cacheBytes} bounds the cache of recent events, which no result depends on. */
  public Partition(int number, long cacheBytes, KeyValueReader reader) {
    this.reader = reader;
    store = new MemberStore(reader, cacheBytes);
    pending = new PendingMembers(reader);
    scanner = new DueMemberScanner(reader);
    charts = new ChartStore(number, reader, this::recordFacts);
    evaluator = new Evaluator(store, charts, pending, scanner, changeTimes);
    memberUpdates = new MemberUpdates(store, charts, evaluator, changeTimes);
  }

  /** Lists what {@code slice} takes from other holders, to be read at the preceding index. */
  public static List<Read> listImports(Catalog catalog, long systemTime, Slice slice) {
    var reads = new ArrayList<Read>();
    for (MemberUpdate update : slice.getMemberUpdatesList()) {
      reads.addAll(Imports.listReads(catalog, systemTime, update));
    }
    return reads;
  }

  /** Applies an admitted entry's slice; {@code imported} answers {@link #listImports}. */
  public void applySlice(
      Catalog catalog,
      long systemTime,
      Slice slice,
      List<List<Row>> imported,
      KeyValueWriter writer) {
    changeTimes.recordEntry(systemTime);
    Environment environment = catalog.getEnvironments().get(systemTime);
    var context =
        new ApplyContext(systemTime, environment, writer, new ReviewCollector(reader, environment));
    charts.applyFacts(catalog, slice, context);
    memberUpdates.applyUpdates(slice, imported, context);
    for (MemberSync sync : slice.getMemberSyncsList()) {
      syncMember(slice.getDeviceId(), sync, catalog.getLostIntervals(), context);
      changeTimes.recordChange(sync.getMemberId(), systemTime);
    }
    // Apply does not read its own uncommitted writes, so it visits a member once per slice.
    var recomputedIds = new HashSet<String>();
    for (Recomputation recomputation : slice.getRecomputationsList()) {
      if (recomputedIds.add(recomputation.getMemberId())) {
        evaluator.applyRecomputation(recomputation, context);
        changeTimes.recordChange(recomputation.getMemberId(), systemTime);
      }
    }
    if (slice.hasDeviceSync()) {
      recordDeviceSync(slice.getDeviceSync(), context);
    }
    if (slice.hasReviewResolution()) {
      resolveReview(slice.getReviewResolution(), context);
    }
    if (slice.hasAccessReview()) {
      context.reviews().addItems(slice.getAccessReview());
    }
    if (slice.hasAudit()) {
      AuditRecord audit = slice.getAudit().toBuilder().setSystemTime(systemTime).build();
      writer.put(Table.AUDIT, Keys.encode(systemTime), audit.toByteArray());
    }
    context.reviews().writeReviews(systemTime, writer);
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

  private void recordFacts(HolderFacts group, ApplyContext context) {
    changeTimes.recordChange(group.getHolder(), context.systemTime());
    pending.recordFacts(group, context);
  }

  private void syncMember(
      String deviceId, MemberSync sync, LostIntervals lostIntervals, ApplyContext context) {
    String memberId = sync.getMemberId();
    long systemTime = context.systemTime();
    MemberEvent latest = store.getLatestEvent(memberId);
    MemberState state = latest.getState();
    // Evaluating first lets revalidation see every acknowledged fact, recomputed or not.
    if (latest.hasState() && mayBeOutdated(memberId, state.getEvaluation(), context)) {
      state = evaluator.refreshState(sync, state, context);
    }
    var event = MemberEvent.newBuilder().setSystemTime(systemTime).setDeviceId(deviceId);
    if (sync.hasActions()) {
      var revalidation = new Revalidation(store, memberId, deviceId, systemTime, state, latest);
      event.setActions(sync.getActions()).addAllVerdicts(revalidation.decideAll(sync.getActions()));
      state = revalidation.getState();
      context.reviews().addConflicts(memberId, event);
      context.reviews().addLostPackageActions(memberId, event, lostIntervals);
    }
    if (latest.hasState()) {
      event.setState(state);
      if (sync.hasRequestedPackage()) {
        PackageRecord requested = sync.getRequestedPackage();
        String packageId = PackageIds.format(systemTime, requested.getPackageId());
        event.setIssuedPackage(requested.toBuilder().setPackageId(packageId));
      }
    }
    store.putEvent(memberId, latest, event.build(), context.writer());
  }

  /** Tests what it can without the member's profile, which only a source of linked scope needs. */
  private boolean mayBeOutdated(String memberId, Evaluation evaluation, ApplyContext context) {
    if (pending.contains(memberId)
        || (evaluation.getBehindKinds() != 0 && context.environment().hasLinkedSource())) {
      return true;
    }
    Freshness freshness =
        evaluation.getBehindKinds() == 0
            ? new Freshness(List.of(), context.systemTime(), 0)
            : context.getFreshness(Member.getDefaultInstance());
    return !Triggers.listWithoutFacts(evaluation, context.environment(), freshness).isEmpty();
  }

  private void recordDeviceSync(DeviceSync sync, ApplyContext context) {
    byte[] prefix = Keys.encode(sync.getDeviceId());
    var stamped = sync.toBuilder().setSystemTime(context.systemTime());
    if (sync.getFirstSequence() == 0) {
      List<Row> rows = reader.scan(Table.DEVICE_SYNCS, prefix, Keys.getPrefixEnd(prefix), 1, true);
      DeviceSync latest = Messages.parseFirst(DeviceSync.parser(), rows);
      stamped.setAcknowledgedThrough(latest == null ? 0 : latest.getAcknowledgedThrough());
    }
    byte[] key = Keys.append(prefix, context.systemTime());
    context.writer().put(Table.DEVICE_SYNCS, key, stamped.build().toByteArray());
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
