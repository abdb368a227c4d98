package com.cireda.ledger.engine.apply;

import com.cireda.ledger.engine.actions.SyncSlice;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberSync;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.Recomputation;
import com.cireda.ledger.model.Separation;
import com.cireda.ledger.model.Slice;
import com.google.common.primitives.Ints;
import com.google.protobuf.WireFormat;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Tells, without parsing a serialized {@link Slice}, what it can be reordered with. */
public final class SliceOutline {
  private final ByteBuffer data;
  private volatile byte @Nullable [] bytes;

  // For the thread that adds slices. A worker reads the sync after that thread has queued it.
  private @Nullable SyncSlice sync;
  private int[] idHashes = new int[0];
  private int idCount;
  private boolean isScanned;
  private boolean concernsEveryone;

  public SliceOutline(ByteBuffer data) {
    this.data = data;
  }

  byte[] getBytes() {
    byte[] copy = bytes;
    if (copy == null) {
      copy = new byte[data.remaining()];
      data.get(data.position(), copy);
      bytes = copy;
    }
    return copy;
  }

  /** Whether it starts with facts or recomputations, for which no client is known to wait. */
  boolean isBackground() {
    return switch (getFirstFieldNumber()) {
      case Slice.FACTS_FIELD_NUMBER,
          Slice.RECORDS_FIELD_NUMBER,
          Slice.RECOMPUTATIONS_FIELD_NUMBER ->
          true;
      default -> false;
    };
  }

  /** Returns null unless it holds a sync and nothing else. */
  public @Nullable SyncSlice findSync() {
    if (sync == null && isSyncField(getFirstFieldNumber())) {
      sync = new SyncSlice(getBytes());
    }
    return sync == null || sync.hasOtherFields() ? null : sync;
  }

  /** Whether it may concern a member or the device of {@code sync}. */
  boolean mayConflictWith(SliceOutline sync) {
    scanIds();
    sync.scanIds();
    for (int index = 0; index < sync.idCount; index++) {
      if (Ints.contains(idHashes, sync.idHashes[index])) {
        return true;
      }
    }
    return concernsEveryone;
  }

  private int getFirstFieldNumber() {
    return data.hasRemaining() ? WireFormat.getTagFieldNumber(data.get(data.position())) : 0;
  }

  private static boolean isSyncField(int fieldNumber) {
    return fieldNumber == Slice.DEVICE_ID_FIELD_NUMBER
        || fieldNumber == Slice.MEMBER_SYNCS_FIELD_NUMBER
        || fieldNumber == Slice.DEVICE_SYNC_FIELD_NUMBER;
  }

  private void scanIds() {
    if (isScanned) {
      return;
    }
    isScanned = true;
    for (var fields = new WireReader(ByteSpan.of(getBytes()));
        !concernsEveryone && fields.nextField(); ) {
      switch (fields.getFieldNumber()) {
        case Slice.FACTS_FIELD_NUMBER -> addId(fields, HolderFacts.HOLDER_FIELD_NUMBER);
        case Slice.MEMBER_SYNCS_FIELD_NUMBER -> addId(fields, MemberSync.MEMBER_ID_FIELD_NUMBER);
        case Slice.DEVICE_SYNC_FIELD_NUMBER -> addId(fields, DeviceSync.DEVICE_ID_FIELD_NUMBER);
        case Slice.RECOMPUTATIONS_FIELD_NUMBER ->
            addId(fields, Recomputation.MEMBER_ID_FIELD_NUMBER);
        case Slice.MEMBER_UPDATES_FIELD_NUMBER ->
            addId(
                WireReader.findBytes(fields.getBytes(), MemberUpdate.MEMBER_FIELD_NUMBER),
                Member.MEMBER_ID_FIELD_NUMBER);
        case Slice.SEPARATIONS_FIELD_NUMBER -> addId(fields, Separation.MEMBER_ID_FIELD_NUMBER);
        case Slice.DEVICE_ID_FIELD_NUMBER,
            Slice.RECORDS_FIELD_NUMBER,
            Slice.AUDIT_FIELD_NUMBER,
            Slice.CHANGE_ID_FIELD_NUMBER,
            Slice.RENEWABLE_UNTIL_FIELD_NUMBER,
            Slice.ROW_WRITES_FIELD_NUMBER,
            Slice.ACTION_SUMMARIES_FIELD_NUMBER,
            Slice.REPORTS_CHART_CHANGES_FIELD_NUMBER,
            Slice.FACTS_RULES_ACTIVATED_AT_FIELD_NUMBER -> {}
        default -> concernsEveryone = true;
      }
    }
  }

  private void addId(WireReader field, int idFieldNumber) {
    addId(field.getBytes(), idFieldNumber);
  }

  private void addId(ByteSpan message, int idFieldNumber) {
    idHashes = Ints.ensureCapacity(idHashes, idCount + 1, idCount);
    idHashes[idCount++] = WireReader.findBytes(message, idFieldNumber).hashCode();
  }
}
