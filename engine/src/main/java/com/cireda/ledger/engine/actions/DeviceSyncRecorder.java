package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.DeviceSync;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes a device's record of one sync, in the device's home partition. */
final class DeviceSyncRecorder {
  private final MemberStore store;
  private final ByteSpan planned;
  private final ByteSpan deviceId;
  private final byte[] deviceKey;

  /** Null unless the sync offers packages for renewal. Only such a record may omit its lists. */
  private final @Nullable DeviceSync offering;

  private long cursor;

  /** {@link #encodeLists} of the device's previous record, or empty. */
  private byte[] previousLists = new byte[0];

  DeviceSyncRecorder(MemberStore store, ByteSpan planned) {
    this.store = store;
    this.planned = planned;
    deviceId = WireReader.findBytes(planned, DeviceSync.DEVICE_ID_FIELD_NUMBER);
    deviceKey = Keys.encode(deviceId);
    boolean hasOffer =
        WireReader.findBytes(planned, DeviceSync.OFFERED_MEMBER_IDS_FIELD_NUMBER).getLength() > 0;
    offering = hasOffer ? planned.parseMessage(DeviceSync.parser()) : null;
    cursor = WireReader.findVarint(planned, DeviceSync.ACKNOWLEDGED_THROUGH_FIELD_NUMBER);
  }

  /**
   * Returns false if the previous record is needed, and is not cached although {@code mayRead} is
   * false.
   */
  boolean loadPrevious(boolean mayRead) {
    if (cursor != 0 && offering == null) {
      return true;
    }
    byte[] head = store.getHeads().findDeviceHead(deviceKey);
    if (head == null) {
      if (!mayRead) {
        return false;
      }
      DeviceSync previous = store.readDeviceSync(deviceKey);
      head =
          encodeHead(
              previous.getAcknowledgedThrough(),
              encodeLists(
                  previous.getListsTime() == 0
                      ? previous
                      : store.readDeviceSync(deviceKey, previous.getListsTime())));
    }
    cursor = cursor != 0 ? cursor : Longs.fromByteArray(head);
    previousLists = Arrays.copyOfRange(head, Long.BYTES, head.length);
    return true;
  }

  /** Returns the row. */
  byte[] writeRecord(ApplyContext context) {
    byte[] lists = new byte[0];
    byte[] row;
    if (offering == null) {
      row = encodeRow(context.systemTime());
    } else {
      DeviceSync.Builder record =
          offering.toBuilder().setAcknowledgedThrough(cursor).setSystemTime(context.systemTime());
      lists = encodeLists(record.build());
      if (previousLists.length > 0
          && Arrays.equals(
              lists, Long.BYTES, lists.length, previousLists, Long.BYTES, previousLists.length)) {
        lists = previousLists;
        record
            .clearDeviceId()
            .clearHeldPackageIds()
            .clearOfferedMemberIds()
            .setListsTime(Longs.fromByteArray(lists));
      }
      row = record.build().toByteArray();
      if (record.getListsTime() != 0 && record.getFirstSequence() == 0) {
        IdleSyncCounter.addRecord(deviceKey.length + Long.BYTES + row.length);
      }
    }
    store.getHeads().putDeviceHead(deviceKey, encodeHead(cursor, lists));
    context.writer().put(Table.DEVICE_SYNCS, Keys.append(deviceKey, context.systemTime()), row);
    return row;
  }

  private byte[] encodeRow(long systemTime) {
    var row = new WireWriter(planned.getLength() + 32);
    row.putBytes(DeviceSync.DEVICE_ID_FIELD_NUMBER, deviceId);
    if (WireReader.findVarint(planned, DeviceSync.FIRST_SEQUENCE_FIELD_NUMBER) == 0) {
      row.putVarint(DeviceSync.ACKNOWLEDGED_THROUGH_FIELD_NUMBER, cursor);
    }
    row.appendBytes(new ByteSpan(planned.data(), deviceId.end(), planned.end()));
    row.putVarint(DeviceSync.SYSTEM_TIME_FIELD_NUMBER, systemTime);
    return row.toByteArray();
  }

  private static byte[] encodeHead(long cursor, byte[] lists) {
    return Bytes.concat(Longs.toByteArray(cursor), lists);
  }

  /**
   * Returns the time of {@code record} and a digest of its lists, or nothing if it offers no
   * package.
   */
  private static byte[] encodeLists(DeviceSync record) {
    if (record.getOfferedMemberIdsCount() == 0) {
      return new byte[0];
    }
    byte[] lists =
        DeviceSync.newBuilder()
            .addAllHeldPackageIds(record.getHeldPackageIdsList())
            .addAllOfferedMemberIds(record.getOfferedMemberIdsList())
            .build()
            .toByteArray();
    return Bytes.concat(
        Longs.toByteArray(record.getSystemTime()), Hashing.sha256().hashBytes(lists).asBytes());
  }
}
