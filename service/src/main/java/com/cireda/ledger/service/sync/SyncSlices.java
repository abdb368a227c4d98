package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.event.ActionBatches;
import com.cireda.ledger.engine.event.FlatAction;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.MemberSync;
import com.cireda.ledger.model.PackageRecord;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.transaction.Proposal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serializes the {@link Slice} of one sync for each partition that it concerns. */
final class SyncSlices {
  private static final int EXPECTED_SLICE_BYTES = 320;
  private static final int[] NO_INDEXES = new int[0];

  private final Catalog catalog;
  private final String deviceId;
  private final boolean includesCharts;
  private final @Nullable WireWriter[] slices;
  private final int[] memberCounts;

  /** Zero for a slice that offers no package. */
  private final long[] renewalDeadlines;

  SyncSlices(Catalog catalog, String deviceId, boolean includesCharts) {
    this.includesCharts = includesCharts;
    this.catalog = catalog;
    this.deviceId = deviceId;
    slices = new WireWriter[catalog.getPartitionCount()];
    memberCounts = new int[slices.length];
    renewalDeadlines = new long[slices.length];
  }

  /** Requests the package {@code packageNumber} unless {@code visits} is empty. */
  SyncPlan.PlannedMember addMember(
      String memberId,
      int packageNumber,
      List<Visit> visits,
      List<FlatAction> actions,
      List<Action> referredFindings,
      RenewalFilter.@Nullable Candidate offered) {
    int partition = catalog.getPartition(memberId);
    String offeredPackageId = offered == null ? "" : offered.packageId();
    if (offered != null) {
      long earlier = renewalDeadlines[partition];
      renewalDeadlines[partition] =
          earlier == 0 ? offered.deadline() : Math.min(earlier, offered.deadline());
    }
    WireWriter slice = getSlice(partition);
    if (memberCounts[partition] == 0) {
      slice.putText(Slice.DEVICE_ID_FIELD_NUMBER, deviceId);
      slice.putVarint(Slice.REPORTS_CHART_CHANGES_FIELD_NUMBER, includesCharts ? 1 : 0);
    }
    int syncStart = slice.beginField(Slice.MEMBER_SYNCS_FIELD_NUMBER);
    slice.putText(MemberSync.MEMBER_ID_FIELD_NUMBER, memberId);
    int packedStart = slice.beginField(MemberSync.PACKED_FIELD_NUMBER);
    slice.appendVarint(visits.isEmpty() ? 0 : packageNumber + 1);
    int packageStart = slice.beginDelimited();
    writeVisits(visits, slice);
    ByteSpan offeredVisits =
        offeredPackageId.isEmpty()
            ? ByteSpan.EMPTY
            : ByteSpan.of(
                Arrays.copyOfRange(slice.toSpan().data(), packageStart, slice.getLength()));
    slice.endField(packageStart);
    int actionsStart = slice.beginDelimited();
    int[] citationIndexes =
        actions.isEmpty() ? NO_INDEXES : ActionBatches.packActions(memberId, actions, slice);
    slice.endField(actionsStart);
    slice.endField(packedStart);
    slice.putText(MemberSync.OFFERED_PACKAGE_ID_FIELD_NUMBER, offeredPackageId);
    for (Action finding : referredFindings) {
      slice.putBytes(MemberSync.REFERRED_FINDINGS_FIELD_NUMBER, ByteSpan.of(finding.toByteArray()));
    }
    slice.endField(syncStart);
    boolean hasExtraFields = false;
    for (FlatAction action : actions) {
      hasExtraFields |= action.original().getExtraFieldsCount() > 0;
    }
    return new SyncPlan.PlannedMember(
        memberId,
        partition,
        memberCounts[partition]++,
        actions,
        citationIndexes,
        hasExtraFields,
        !visits.isEmpty(),
        offeredVisits,
        offeredPackageId);
  }

  /** Adds the device's record, which follows the members, and passes the slices on. */
  void finishSlices(DeviceSync record, Proposal proposal) {
    getSlice(catalog.getPartition(deviceId))
        .putBytes(Slice.DEVICE_SYNC_FIELD_NUMBER, ByteSpan.of(record.toByteArray()));
    for (int partition = 0; partition < slices.length; partition++) {
      WireWriter slice = slices[partition];
      if (slice != null) {
        slice.putVarint(Slice.RENEWABLE_UNTIL_FIELD_NUMBER, renewalDeadlines[partition]);
        proposal.putEncodedSlice(partition, slice.toSpan());
      }
    }
  }

  private void writeVisits(List<Visit> visits, WireWriter slice) {
    for (Visit visit : visits) {
      int visitStart = slice.beginField(PackageRecord.VISITS_FIELD_NUMBER);
      slice.putText(Visit.VISIT_ID_FIELD_NUMBER, visit.getVisitId());
      slice.putSignedVarint(Visit.START_FIELD_NUMBER, visit.getStart());
      slice.endField(visitStart);
    }
    slice.putVarint(
        PackageRecord.HAS_CHART_FIELD_NUMBER, includesCharts && !visits.isEmpty() ? 1 : 0);
  }

  private WireWriter getSlice(int partition) {
    WireWriter slice = slices[partition];
    if (slice == null) {
      slice = new WireWriter(EXPECTED_SLICE_BYTES);
      slices[partition] = slice;
    }
    return slice;
  }
}
