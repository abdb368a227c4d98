package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.DeviceSync;
import com.cireda.ledger.core.model.Evaluation;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.MemberSync;
import com.cireda.ledger.core.model.PackageRecord;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.storage.WireReader;
import com.cireda.ledger.core.storage.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Applies one sync's slice from its serialized form. It returns the rows that the gateway needs: an
 * event per member, without its actions, in the slice's order, then the device's record if the
 * slice has one.
 */
final class SyncApplication {
  /** For the new decisions, the package id and the verdicts. */
  private static final int EVENT_GROWTH_BYTES = 192;

  /** A member's next event, whose first {@code headLength} bytes precede its actions. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Outcome(
      byte[] memberKey,
      FlatEvent previous,
      byte[] event,
      int headLength,
      int verdictsStart,
      boolean issuesPackage,
      boolean hasRefusal) {}

  private final MemberStore store;
  private final Heads heads;
  private final Evaluator evaluator;
  private final Catalog catalog;
  private final ApplyContext context;
  private final List<ByteSpan> memberSyncs = new ArrayList<>(2);
  private ByteSpan deviceId = ByteSpan.EMPTY;
  private ByteSpan deviceSync = ByteSpan.EMPTY;
  private boolean lacksCitedEvent;

  SyncApplication(
      MemberStore store, Evaluator evaluator, Catalog catalog, ApplyContext context, byte[] slice) {
    this.store = store;
    heads = store.getHeads();
    this.evaluator = evaluator;
    this.catalog = catalog;
    this.context = context;
    for (var fields = new WireReader(ByteSpan.of(slice)); fields.nextField(); ) {
      switch (fields.getFieldNumber()) {
        case Slice.DEVICE_ID_FIELD_NUMBER -> deviceId = fields.getBytes();
        case Slice.MEMBER_SYNCS_FIELD_NUMBER -> memberSyncs.add(fields.getBytes());
        case Slice.DEVICE_SYNC_FIELD_NUMBER -> deviceSync = fields.getBytes();
        default -> {}
      }
    }
  }

  /** Returns null, having changed nothing, if the slice needs a read or an evaluation. */
  @Nullable List<byte[]> applyFromHeads() {
    var outcomes = new ArrayList<Outcome>(memberSyncs.size());
    for (ByteSpan sync : memberSyncs) {
      byte[] memberKey = Keys.encode(getMemberId(sync));
      Heads.Head head = heads.findHead(memberKey);
      if (head == null || mayBeOutdated(head)) {
        return null;
      }
      outcomes.add(decideMember(sync, memberKey, head.latest(), head.latest().state(), false));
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
    for (ByteSpan sync : memberSyncs) {
      byte[] memberKey = Keys.encode(getMemberId(sync));
      Heads.Head head = store.readHead(memberKey);
      FlatState state = head.latest().state();
      // Evaluating first lets revalidation see every acknowledged fact, recomputed or not.
      if (mayBeOutdated(head)) {
        state =
            new FlatState(
                ByteSpan.of(
                    evaluator.refreshState(Keys.decodeId(memberKey), context).toByteArray()));
      }
      rows.add(recordOutcome(decideMember(sync, memberKey, head.latest(), state, true)));
    }
    return recordDeviceSync(findCursor(true).getAsLong(), rows);
  }

  private static ByteSpan getMemberId(ByteSpan sync) {
    return WireReader.findBytes(sync, MemberSync.MEMBER_ID_FIELD_NUMBER);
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
      ByteSpan sync,
      byte[] memberKey,
      FlatEvent latest,
      @Nullable FlatState state,
      boolean mayRead) {
    ByteSpan actions = WireReader.findBytes(sync, MemberSync.ACTIONS_FIELD_NUMBER);
    ByteSpan requestedPackage =
        WireReader.findBytes(sync, MemberSync.REQUESTED_PACKAGE_FIELD_NUMBER);
    List<Verdict> verdicts =
        new Revalidation(
                getMemberId(sync),
                deviceId,
                context.systemTime(),
                state,
                latest,
                time -> findEvent(memberKey, time, mayRead))
            .decideAll(actions);

    var event = new WireWriter(latest.bytes().getLength() + sync.getLength() + EVENT_GROWTH_BYTES);
    event.putVarint(MemberEvent.SYSTEM_TIME_FIELD_NUMBER, context.systemTime());
    if (state != null) {
      int stateStart = event.beginField(MemberEvent.STATE_FIELD_NUMBER);
      state.writeFields(event);
      event.endField(stateStart);
    }
    event.putBytes(MemberEvent.DEVICE_ID_FIELD_NUMBER, deviceId);
    boolean issuesPackage = state != null && requestedPackage.getLength() > 0;
    if (issuesPackage) {
      writePackage(requestedPackage, event);
    }
    int headLength = event.getLength();
    if (actions.getLength() > 0) {
      event.putBytes(MemberEvent.ACTIONS_FIELD_NUMBER, actions);
    }
    int verdictsStart = event.getLength();
    boolean hasRefusal = false;
    for (Verdict verdict : verdicts) {
      boolean isApplied = verdict.getReasonValue() == Verdict.Reason.APPLIED_VALUE;
      event.putBytes(
          MemberEvent.VERDICTS_FIELD_NUMBER,
          isApplied ? ByteSpan.EMPTY : ByteSpan.of(verdict.toByteArray()));
      hasRefusal |= !isApplied;
    }
    return new Outcome(
        memberKey,
        latest,
        event.toByteArray(),
        headLength,
        verdictsStart,
        issuesPackage,
        hasRefusal);
  }

  private FlatEvent findEvent(byte[] memberKey, long systemTime, boolean mayRead) {
    FlatEvent cached = heads.findEarlierEvent(Keys.append(memberKey, systemTime));
    if (cached != null) {
      return cached;
    }
    lacksCitedEvent = true;
    return mayRead ? store.readEvent(memberKey, systemTime) : FlatEvent.of(ByteSpan.EMPTY);
  }

  /** The requested record's id, its first field, is the package's number within the sync. */
  private void writePackage(ByteSpan requested, WireWriter event) {
    ByteSpan number = WireReader.findBytes(requested, PackageRecord.PACKAGE_ID_FIELD_NUMBER);
    int packageStart = event.beginField(MemberEvent.ISSUED_PACKAGE_FIELD_NUMBER);
    event.putBytes(
        PackageRecord.PACKAGE_ID_FIELD_NUMBER,
        ByteSpan.ofText(PackageIds.format(context.systemTime(), number.decodeText())));
    event.appendBytes(new ByteSpan(requested.data(), number.end(), requested.end()));
    event.endField(packageStart);
  }

  private byte[] recordOutcome(Outcome outcome) {
    byte[] event = outcome.event();
    boolean replacesPackage =
        outcome.issuesPackage() && outcome.previous().deviceId().contentEquals(deviceId);
    heads.putHead(
        outcome.memberKey(),
        context.systemTime(),
        new ByteSpan(event, 0, outcome.headLength()),
        outcome.previous(),
        !replacesPackage);
    context
        .writer()
        .put(Table.EVENTS, Keys.append(outcome.memberKey(), context.systemTime()), event);
    if (outcome.hasRefusal()) {
      String memberId = Keys.decodeId(outcome.memberKey());
      MemberEvent.Builder parsed =
          new ByteSpan(event, outcome.headLength(), event.length)
              .parseMessage(MemberEvent.parser()).toBuilder()
                  .setSystemTime(context.systemTime())
                  .setDeviceId(deviceId.decodeText());
      context.reviews().addConflicts(memberId, parsed);
      context.reviews().addLostPackageActions(memberId, parsed, catalog.getLostIntervals());
    }
    int verdictsLength = event.length - outcome.verdictsStart();
    byte[] row = Arrays.copyOf(event, outcome.headLength() + verdictsLength);
    System.arraycopy(event, outcome.verdictsStart(), row, outcome.headLength(), verdictsLength);
    return row;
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
