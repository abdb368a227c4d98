package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.member.Heads;
import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.model.Slice;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** The sync in a serialized {@link Slice}. */
public final class SyncSlice {
  public final List<FlatMemberSync> memberSyncs = new ArrayList<>(2);
  ByteSpan deviceId = ByteSpan.EMPTY;
  ByteSpan deviceSync = ByteSpan.EMPTY;
  public boolean reportsChartChanges;
  long renewableUntil;
  private boolean hasOtherFields;

  /** What the apply loop has decided before it left the slice to a worker. */
  final IdentityHashMap<FlatMemberSync, BlindFindings> decidedFindings = new IdentityHashMap<>(0);

  public SyncSlice(byte[] slice) {
    for (var fields = new WireReader(ByteSpan.of(slice)); fields.nextField(); ) {
      switch (fields.getFieldNumber()) {
        case Slice.DEVICE_ID_FIELD_NUMBER -> deviceId = fields.getBytes();
        case Slice.MEMBER_SYNCS_FIELD_NUMBER ->
            memberSyncs.add(FlatMemberSync.of(fields.getBytes()));
        case Slice.DEVICE_SYNC_FIELD_NUMBER -> deviceSync = fields.getBytes();
        case Slice.REPORTS_CHART_CHANGES_FIELD_NUMBER -> reportsChartChanges = true;
        case Slice.RENEWABLE_UNTIL_FIELD_NUMBER -> renewableUntil = fields.getVarint();
        default -> hasOtherFields = true;
      }
    }
  }

  public boolean hasOtherFields() {
    return hasOtherFields;
  }

  public void planPrefetch(Heads heads, ByteCache.Prefetch prefetch) {
    for (FlatMemberSync sync : memberSyncs) {
      heads.planPrefetch(sync.memberKey(), prefetch);
      if (!sync.citations().isEmpty()) {
        heads.planPrefetch(
            Keys.append(sync.memberKey(), sync.citations().getFirst().packageTime()), prefetch);
      }
    }
  }
}
