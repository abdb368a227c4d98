package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.DeviceAuthors;
import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.evaluation.Evaluator;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.event.Verdicts;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.member.Heads;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.reviews.AbridgedEvents;
import com.cireda.ledger.engine.reviews.ActionSummaries;
import com.cireda.ledger.engine.reviews.ReviewCollector;
import com.cireda.ledger.engine.reviews.ReviewRows;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.ActionBatch;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one sync's slice from its serialized form. It returns the rows that the gateway needs: an
 * event per member in the slice's order, then the device's record if the slice has one. A member
 * whose package is renewed gets no event, and its row is its latest one.
 */
public final class SyncApplication {
  /** For the verdicts, and the decisions and visits that the head lacks. */
  private static final int EXPECTED_GROWTH_BYTES = 96;

  /**
   * A member's next event, whose first {@code headLength} bytes are its head.
   *
   * @param findings those that remain to be appended, which no rule reads
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Outcome(
      FlatMemberSync sync,
      Heads.Head previous,
      byte[] event,
      int headLength,
      boolean issuesPackage,
      List<Verdict> verdicts,
      long previousDecisionTime,
      @Nullable HolderFacts findings) {
    static Outcome ofRenewal(FlatMemberSync sync, Heads.Head head) {
      return new Outcome(
          sync, head, head.bytes().toByteString().toByteArray(), 0, false, List.of(), 0, null);
    }

    Outcome withFindings(HolderFacts group) {
      return new Outcome(
          sync, previous, event, headLength, issuesPackage, verdicts, previousDecisionTime, group);
    }

    /** Whether the member's preceding event applied an action. */
    boolean followsDecision() {
      return previousDecisionTime != 0 && previousDecisionTime == previous.latest().systemTime();
    }

    boolean isRenewal() {
      return headLength == 0;
    }
  }

  private final MemberStore store;
  private final Heads heads;
  private final Evaluator evaluator;
  private final Catalog catalog;
  private final ApplyContext context;
  private final SyncSlice slice;
  private final List<FlatMemberSync> memberSyncs;
  private final ByteSpan deviceId;
  private final @Nullable DeviceSyncRecorder recorder;
  private final Renewal renewal;

  /** Whether a step that may not read has lacked a cached value. */
  private boolean needsRead;

  public SyncApplication(
      MemberStore store,
      Evaluator evaluator,
      Catalog catalog,
      ApplyContext context,
      SyncSlice slice) {
    this.store = store;
    heads = store.getHeads();
    this.evaluator = evaluator;
    this.catalog = catalog;
    this.context = context;
    this.slice = slice;
    memberSyncs = slice.memberSyncs;
    deviceId = slice.deviceId;
    renewal = new Renewal(store, slice, context);
    recorder =
        slice.deviceSync.getLength() == 0 ? null : new DeviceSyncRecorder(store, slice.deviceSync);
  }

  /** Returns null, having changed nothing, if the slice needs a read or an evaluation. */
  public @Nullable List<byte[]> applyFromHeads() {
    var outcomes = new ArrayList<Outcome>(memberSyncs.size());
    for (FlatMemberSync sync : memberSyncs) {
      Heads.Head head = heads.findHead(sync.memberKey());
      if (head == null || mayBeOutdated(head) || context.isSuspended(sync.memberKey())) {
        return null;
      }
      try {
        Outcome outcome = decideFromHead(sync, head);
        if (outcome == null) {
          return null;
        }
        outcomes.add(outcome);
      } catch (RuntimeException | StackOverflowError | AssertionError _) {
        return null; // It recurs in log order, so that all replicas report the same entry.
      }
    }
    if (needsRead || (recorder != null && !recorder.loadPrevious(false))) {
      return null;
    }
    var rows = new ArrayList<byte[]>(outcomes.size() + 1);
    for (Outcome outcome : outcomes) {
      try {
        rows.add(recordOutcome(outcome));
      } catch (RuntimeException | StackOverflowError | AssertionError e) {
        throw context.attributeFailure(Keys.decodeId(outcome.sync().memberKey()), e);
      }
    }
    return recordDeviceSync(rows);
  }

  private @Nullable Outcome decideFromHead(FlatMemberSync sync, Heads.Head head) {
    FlatState state = head.latest().state();
    if (!sync.hasFinding()) {
      return isRenewable(sync, head, false)
          ? Outcome.ofRenewal(sync, head)
          : decideMember(sync, head, state, false);
    }
    if (state == null || !sync.offeredPackageId().isEmpty()) {
      return null;
    }
    String device = deviceId.decodeText();
    Evaluation evaluation = state.parseEvaluation();
    BlindFindings findings =
        FindingRecorder.decideWithoutChart(
            DeviceAuthors.of(catalog, device, context.systemTime()),
            context,
            device,
            sync,
            createRevalidation(sync, head, state, false),
            evaluation);
    if (findings == null || needsRead) {
      return null;
    }
    slice.decidedFindings.put(sync, findings);
    HolderFacts group = findings.group();
    return Triggers.needsEvaluation(group, evaluation, context.systemTime())
            || evaluator.getCharts().isAppendChecked(group, context.systemTime())
        ? null
        : decideMember(sync, head, state, false).withFindings(group);
  }

  public List<byte[]> applyWithReads() {
    var rows = new ArrayList<byte[]>(memberSyncs.size() + 1);
    for (FlatMemberSync sync : memberSyncs) {
      try {
        rows.add(applyMember(sync));
      } catch (RuntimeException | StackOverflowError | AssertionError e) {
        throw context.attributeFailure(Keys.decodeId(sync.memberKey()), e);
      }
    }
    if (recorder != null) {
      var _ = recorder.loadPrevious(true);
    }
    return recordDeviceSync(rows);
  }

  private byte[] applyMember(FlatMemberSync sync) {
    Heads.Head head = store.readHead(sync.memberKey());
    FlatState state = head.latest().state();
    if (state != null && context.isSuspended(sync.memberKey())) {
      state = FlatState.of(evaluator.refreshState(Keys.decodeId(sync.memberKey()), context));
      return recordUnevaluated(decideMember(sync, head, state, true));
    }
    // Replicas agree on whether a member is outdated, but not on whether it may be.
    if (isRenewable(sync, head, true)
        && !(mayBeOutdated(head)
            && evaluator.isOutdated(Keys.decodeId(sync.memberKey()), context))) {
      return Outcome.ofRenewal(sync, head).event();
    }
    if (state == null) {
      return recordUnevaluated(decideMember(sync, head, null, true));
    }
    if (sync.hasFinding()) {
      String device = deviceId.decodeText();
      FindingApplication application =
          context.environment().isEnabled(EngineFeature.STEPWISE_FINDINGS)
              ? new StepwiseFindingApplication(store, evaluator, catalog, context, device, sync)
              : new LegacyFindingApplication(store, evaluator, catalog, context, device, sync);
      long previousDecisionTime = state.findLastDecisionTime();
      FindingApplication.Result result =
          application.applyActions(state, mayBeOutdated(head), slice.decidedFindings.remove(sync));
      return recordOutcome(
          createOutcome(sync, head, result.state(), result.verdicts(), previousDecisionTime));
    }
    // Evaluating first lets revalidation see every acknowledged fact, recomputed or not.
    if (mayBeOutdated(head)) {
      state = FlatState.of(evaluator.refreshState(Keys.decodeId(sync.memberKey()), context));
    }
    return recordOutcome(decideMember(sync, head, state, true));
  }

  /**
   * Records the outcome of a member that is suspended or not enrolled. Its findings in review flag
   * the chart, which is not read, for the member's next evaluation.
   */
  private byte[] recordUnevaluated(Outcome outcome) {
    FlatMemberSync sync = outcome.sync();
    String memberId = Keys.decodeId(sync.memberKey());
    if (sync.hasFinding() && Keys.isMember(memberId)) {
      String device = deviceId.decodeText();
      var recorder =
          new FindingRecorder(
              DeviceAuthors.of(catalog, device, context.systemTime()),
              context,
              device,
              sync,
              List.of());
      MemberStore.Head head = store.getHead(memberId);
      boolean isMerged = head != null && !head.member().getMergedInto().isEmpty();
      Stream.concat(
              sync.referredFindings().stream(),
              sync.unpackFindings(outcome.verdicts()).stream()
                  .filter(decided ->
                      !isMerged && recorder.awaitsReview(decided.getAction(), decided.getVerdict()))
                  .map(DecidedAction::getAction))
          .sorted(Comparator.comparingLong(Action::getSequence))
          .forEach(recorder::markAction);
      evaluator.getCharts().appendMarkers(memberId, recorder.drainFacts(), head != null, context);
    }
    return recordOutcome(outcome);
  }

  /** The member was up to date at its latest event, so only a later recovery can matter. */
  private boolean mayBeOutdated(Heads.Head head) {
    FlatState state = head.latest().state();
    if (state == null) {
      return false;
    }
    ByteSpan evaluation =
        WireReader.findBytes(state.otherFields(), MemberState.EVALUATION_FIELD_NUMBER);
    boolean mayHaveRecovered =
        catalog.getEnvironments().getInvalidatedAt() > head.latest().systemTime();
    var freshness = new Freshness(List.of(), context.systemTime(), mayHaveRecovered ? 0 : ~0);
    return head.mayBePending()
        || !Triggers.listWithoutFacts(evaluation, context.environment(), freshness).isEmpty();
  }

  private boolean isRenewable(FlatMemberSync sync, Heads.Head head, boolean mayRead) {
    if (sync.offeredPackageId().isEmpty()) {
      return false;
    }
    long issuedAt = PackageIds.parseSystemTime(sync.offeredPackageId());
    FlatEvent latest = head.latest();
    FlatEvent offered =
        issuedAt == latest.systemTime() ? latest : findEvent(sync.memberKey(), issuedAt, mayRead);
    Renewal.Outcome outcome = renewal.checkOffer(sync, offered, latest, mayRead);
    needsRead |= outcome == Renewal.Outcome.NEEDS_READ;
    return outcome == Renewal.Outcome.CURRENT;
  }

  private Outcome decideMember(
      FlatMemberSync sync, Heads.Head head, @Nullable FlatState state, boolean mayRead) {
    long previousDecisionTime = state == null ? 0 : state.findLastDecisionTime();
    List<Verdict> verdicts =
        createRevalidation(sync, head, state, mayRead).decideAll(sync.citations());
    if (sync.hasFinding() && context.isSuspended(sync.memberKey())) {
      verdicts.replaceAll(Revalidation::refuseApplied);
    }
    return createOutcome(sync, head, state, verdicts, previousDecisionTime);
  }

  private Revalidation createRevalidation(
      FlatMemberSync sync, Heads.Head head, @Nullable FlatState state, boolean mayRead) {
    return new Revalidation(
        deviceId,
        context,
        state,
        head.latest(),
        time -> findEvent(sync.memberKey(), time, mayRead),
        this::findClinicianId);
  }

  private String findClinicianId(long systemTime) {
    return catalog
        .getCredentials()
        .getAssignments(deviceId.decodeText(), context.systemTime())
        .getClinicianId(systemTime);
  }

  private Outcome createOutcome(
      FlatMemberSync sync,
      Heads.Head head,
      @Nullable FlatState state,
      List<Verdict> verdicts,
      long previousDecisionTime) {
    int packageNumber = state == null ? FlatEvent.NO_PACKAGE : sync.packageNumber();
    var next =
        new FlatEvent(
            context.systemTime(), deviceId, packageNumber, sync.visits(), state, ByteSpan.EMPTY);
    var event =
        new WireWriter(
            head.bytes().getLength() + sync.packedActions().getLength() + EXPECTED_GROWTH_BYTES);
    next.writeHead(event);
    int headLength = event.getLength();
    FlatEvent.writeTail(verdicts, sync.packedActions(), event);
    return new Outcome(
        sync,
        head,
        event.toByteArray(),
        headLength,
        next.hasPackage(),
        verdicts,
        previousDecisionTime,
        null);
  }

  private @Nullable FlatEvent findEvent(byte[] memberKey, long systemTime, boolean mayRead) {
    FlatEvent cached = heads.findEarlierEvent(Keys.append(memberKey, systemTime));
    needsRead |= cached == null;
    return cached == null && mayRead ? store.readEvent(memberKey, systemTime) : cached;
  }

  private byte[] recordOutcome(Outcome outcome) {
    if (outcome.isRenewal()) {
      return outcome.event();
    }
    if (outcome.findings() != null) {
      var _ = evaluator.getCharts().appendFindings(outcome.findings(), context);
    }
    FlatMemberSync sync = outcome.sync();
    boolean replacesPackage =
        outcome.issuesPackage() && outcome.previous().latest().deviceId().equals(deviceId);
    heads.putHead(
        sync.memberKey(),
        context.systemTime(),
        new ByteSpan(outcome.event(), 0, outcome.headLength()),
        outcome.previous(),
        !replacesPackage);
    if (outcome.issuesPackage()) {
      heads.recordPackage(sync.memberKey(), context.systemTime());
    }
    context
        .writer()
        .put(
            Table.EVENTS,
            Keys.append(sync.memberKey(), context.systemTime()),
            sync.toStoredRow(outcome.event()));
    if (!outcome.verdicts().isEmpty() && !outcome.followsDecision()) {
      ListIndex.putKey(
          ListIndex.ACTIONS_BY_MEMBER.encodeKey(sync.memberKey(), context.systemTime()),
          context.environment(),
          context.writer());
    }
    if (!outcome.verdicts().isEmpty()
        && ActionSummaries.isSampled(
            sync.memberKey(), context.systemTime(), outcome.event().length)) {
      ListIndex.putKey(
          ListIndex.encodeSummaryRequest(sync.memberKey()),
          context.environment(),
          context.writer());
    }
    AbridgedEvents.putCopy(sync, outcome.event(), outcome.previousDecisionTime(), context);
    raiseReviews(sync, outcome.verdicts());
    return outcome.event();
  }

  private void raiseReviews(FlatMemberSync sync, List<Verdict> verdicts) {
    boolean hasConflict = false;
    boolean hasUnknownPackage = false;
    for (Verdict verdict : verdicts) {
      if (verdict.getReasonValue() != Verdict.Reason.APPLIED_VALUE) {
        hasConflict |= Verdicts.isConflict(verdict);
        hasUnknownPackage |= ReviewCollector.isUnknownPackage(verdict);
      }
    }
    if (hasConflict) {
      raiseConflicts(sync, verdicts);
    }
    if (hasUnknownPackage) {
      context
          .reviews()
          .addLostPackageActions(
              Keys.decodeId(sync.memberKey()),
              createMessage(sync, verdicts),
              catalog.getLostIntervals());
    }
  }

  private void raiseConflicts(FlatMemberSync sync, List<Verdict> verdicts) {
    String memberId = Keys.decodeId(sync.memberKey());
    if (context.environment().isEnabled(EngineFeature.FLAT_CONFLICTS)
        && sync.released() == null
        && sync.packedActions().getLength() <= ReviewRows.MAX_FLAT_ACTION_BYTES) {
      byte[] row =
          ReviewRows.encodeConflicts(
              memberId, context.systemTime(), deviceId, verdicts, sync.packedActions());
      context.reviews().addFlatConflicts(memberId, row);
    } else {
      context.reviews().addConflicts(memberId, createMessage(sync, verdicts));
    }
  }

  /** Returns the member's event without its state and package. */
  private MemberEvent createMessage(FlatMemberSync sync, List<Verdict> verdicts) {
    return MemberEvent.newBuilder()
        .setSystemTime(context.systemTime())
        .setDeviceId(deviceId.decodeText())
        .setActions(
            sync.released() != null
                ? sync.released().getActions()
                : ActionBatch.newBuilder().setPacked(sync.packedActions().toByteString()).build())
        .addAllVerdicts(verdicts)
        .build();
  }

  private List<byte[]> recordDeviceSync(List<byte[]> rows) {
    if (recorder != null) {
      rows.add(recorder.writeRecord(context));
    }
    return rows;
  }
}
