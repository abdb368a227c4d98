package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.ActionBatch;
import com.cireda.ledger.core.model.DeviceSync;
import com.cireda.ledger.core.model.Evaluation;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.storage.WireReader;
import com.cireda.ledger.core.storage.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Applies one sync's slice from its serialized form. It returns the rows that the gateway needs: an
 * event per member in the slice's order, then the device's record if the slice has one.
 */
final class SyncApplication {
  private static final int EXPECTED_HEAD_BYTES = 256;

  /** A member's next event, whose first {@code headLength} bytes are its head. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Outcome(
      FlatMemberSync sync,
      Heads.Head previous,
      byte[] event,
      int headLength,
      boolean issuesPackage,
      List<Verdict> verdicts,
      long previousDecisionTime) {}

  private final MemberStore store;
  private final Heads heads;
  private final Evaluator evaluator;
  private final Catalog catalog;
  private final ApplyContext context;
  private final List<FlatMemberSync> memberSyncs;
  private final ByteSpan deviceId;
  private final ByteSpan deviceSync;
  private boolean lacksCitedEvent;

  SyncApplication(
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
    memberSyncs = slice.memberSyncs;
    deviceId = slice.deviceId;
    deviceSync = slice.deviceSync;
  }

  /** Returns null, having changed nothing, if the slice needs a read or an evaluation. */
  @Nullable List<byte[]> applyFromHeads() {
    var outcomes = new ArrayList<Outcome>(memberSyncs.size());
    for (FlatMemberSync sync : memberSyncs) {
      Heads.Head head = heads.findHead(sync.memberKey());
      if (head == null || mayBeOutdated(head) || sync.hasFinding()) {
        return null;
      }
      outcomes.add(decideMember(sync, head, head.latest().state(), false));
    }
    OptionalLong cursor = findCursor(false);
    if (lacksCitedEvent || cursor.isEmpty()) {
      return null;
    }
    var rows = new ArrayList<byte[]>(outcomes.size() + 1);
    for (Outcome outcome : outcomes) {
      rows.add(recordOutcome(outcome));
    }
    return recordDeviceSync(cursor.getAsLong(), rows);
  }

  List<byte[]> applyWithReads() {
    var rows = new ArrayList<byte[]>(memberSyncs.size() + 1);
    for (FlatMemberSync sync : memberSyncs) {
      Heads.Head head = store.readHead(sync.memberKey());
      FlatState state = head.latest().state();
      if (state != null && sync.hasFinding()) {
        var result =
            new FindingApplication(store, evaluator, catalog, context, deviceId, sync)
                .applyActions();
        rows.add(
            recordOutcome(
                createOutcome(
                    sync, head, result.state(), result.verdicts(), state.findLastDecisionTime())));
        continue;
      }
      // Evaluating first lets revalidation see every acknowledged fact, recomputed or not.
      if (mayBeOutdated(head)) {
        state = FlatState.of(evaluator.refreshState(Keys.decodeId(sync.memberKey()), context));
      }
      rows.add(recordOutcome(decideMember(sync, head, state, true)));
    }
    return recordDeviceSync(findCursor(true).getAsLong(), rows);
  }

  /** The member was up to date at its latest event, so only a later recovery can matter. */
  private boolean mayBeOutdated(Heads.Head head) {
    FlatState state = head.latest().state();
    if (state == null) {
      return false;
    }
    Evaluation evaluation = state.parseEvaluation();
    boolean mayHaveRecovered =
        catalog.getEnvironments().getInvalidatedAt() > head.latest().systemTime();
    var freshness =
        new Freshness(
            List.of(), context.systemTime(), mayHaveRecovered ? 0 : evaluation.getBehindKinds());
    return head.mayBePending()
        || !Triggers.listWithoutFacts(evaluation, context.environment(), freshness).isEmpty();
  }

  private Outcome decideMember(
      FlatMemberSync sync, Heads.Head head, @Nullable FlatState state, boolean mayRead) {
    long previousDecisionTime = state == null ? 0 : state.findLastDecisionTime();
    List<Verdict> verdicts =
        new Revalidation(
                deviceId,
                context.systemTime(),
                state,
                head.latest(),
                time -> findEvent(sync.memberKey(), time, mayRead))
            .decideAll(sync.citations());
    return createOutcome(sync, head, state, verdicts, previousDecisionTime);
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
    var event = new WireWriter(EXPECTED_HEAD_BYTES + sync.packedActions().getLength());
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
        previousDecisionTime);
  }

  private @Nullable FlatEvent findEvent(byte[] memberKey, long systemTime, boolean mayRead) {
    FlatEvent cached = heads.findEarlierEvent(Keys.append(memberKey, systemTime));
    lacksCitedEvent |= cached == null;
    return cached == null && mayRead ? store.readEvent(memberKey, systemTime) : cached;
  }

  private byte[] recordOutcome(Outcome outcome) {
    FlatMemberSync sync = outcome.sync();
    boolean replacesPackage =
        outcome.issuesPackage() && outcome.previous().latest().deviceId().equals(deviceId);
    heads.putHead(
        sync.memberKey(),
        context.systemTime(),
        new ByteSpan(outcome.event(), 0, outcome.headLength()),
        outcome.previous(),
        !replacesPackage);
    context
        .writer()
        .put(
            Table.EVENTS,
            Keys.append(sync.memberKey(), context.systemTime()),
            sync.toStoredRow(outcome.event()));
    if (!outcome.verdicts().isEmpty()) {
      ListIndex.putKey(
          ListIndex.ACTIONS_BY_MEMBER.encodeKey(
              Keys.decodeId(sync.memberKey()), context.systemTime()),
          context.environment(),
          context.writer());
    }
    AbridgedEvents.putCopy(sync, outcome.event(), outcome.previousDecisionTime(), context);
    for (Verdict verdict : outcome.verdicts()) {
      if (verdict.getReasonValue() != Verdict.Reason.APPLIED_VALUE) {
        raiseReviews(sync, outcome.verdicts());
        break;
      }
    }
    return outcome.event();
  }

  private void raiseReviews(FlatMemberSync sync, List<Verdict> verdicts) {
    String memberId = Keys.decodeId(sync.memberKey());
    MemberEvent event =
        MemberEvent.newBuilder()
            .setSystemTime(context.systemTime())
            .setDeviceId(deviceId.decodeText())
            .setActions(
                sync.released() != null
                    ? sync.released().getActions()
                    : ActionBatch.newBuilder()
                        .setPacked(sync.packedActions().toByteString())
                        .build())
            .addAllVerdicts(verdicts)
            .build();
    context.reviews().addConflicts(memberId, event);
    context.reviews().addLostPackageActions(memberId, event, catalog.getLostIntervals());
  }

  /** Returns the device's cursor after this sync, or zero if this is not its home partition. */
  private OptionalLong findCursor(boolean mayRead) {
    long cursor = WireReader.findVarint(deviceSync, DeviceSync.ACKNOWLEDGED_THROUGH_FIELD_NUMBER);
    if (cursor != 0 || deviceSync.getLength() == 0) {
      return OptionalLong.of(cursor);
    }
    byte[] deviceKey = Keys.encode(getSyncedDeviceId());
    return mayRead ? OptionalLong.of(store.readCursor(deviceKey)) : heads.findCursor(deviceKey);
  }

  private ByteSpan getSyncedDeviceId() {
    return WireReader.findBytes(deviceSync, DeviceSync.DEVICE_ID_FIELD_NUMBER);
  }

  private List<byte[]> recordDeviceSync(long cursor, List<byte[]> rows) {
    if (deviceSync.getLength() == 0) {
      return rows;
    }
    ByteSpan syncedId = getSyncedDeviceId();
    var row = new WireWriter(deviceSync.getLength() + 32);
    row.putBytes(DeviceSync.DEVICE_ID_FIELD_NUMBER, syncedId);
    if (WireReader.findVarint(deviceSync, DeviceSync.FIRST_SEQUENCE_FIELD_NUMBER) == 0) {
      row.putVarint(DeviceSync.ACKNOWLEDGED_THROUGH_FIELD_NUMBER, cursor);
    }
    row.appendBytes(new ByteSpan(deviceSync.data(), syncedId.end(), deviceSync.end()));
    row.putVarint(DeviceSync.SYSTEM_TIME_FIELD_NUMBER, context.systemTime());
    rows.add(row.toByteArray());
    byte[] deviceKey = Keys.encode(syncedId);
    heads.putCursor(deviceKey, cursor);
    context
        .writer()
        .put(Table.DEVICE_SYNCS, Keys.append(deviceKey, context.systemTime()), rows.getLast());
    return rows;
  }
}
