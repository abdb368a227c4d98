package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.catalog.LostIntervals;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.service.devices.DeviceSyncs;
import com.cireda.ledger.service.devices.Recalls;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.Recall;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Tells a tablet without a token what a sync would tell it to erase. */
public final class LockedTablets {
  /** Why a token that was not revoked no longer downloads. */
  public enum AccessEnd {
    EXPIRED,
    REASSIGNED
  }

  /**
   * What the token of an upload grant may still do.
   *
   * @param clinicianId the device's clinician if {@code accessEnd} is null, else empty
   * @param tokenExpiresAt zero unless the token is valid and expires
   */
  public record AccessState(
      @Nullable AccessEnd accessEnd, String clinicianId, long tokenExpiresAt) {}

  private final Transactions transactions;

  LockedTablets(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Throws {@code UNAUTHENTICATED} if a revocation has ended the token of {@code device}. */
  public AccessState readAccessState(Principal device) {
    // No later entry undoes a revocation, so one that this node knows needs no barrier.
    Snapshot local = transactions.getLocalSnapshot();
    Snapshot latest =
        local.getAssignments(device.id()).isRevoked(device.generation()) ? local : readLatest();
    var assignments = latest.getAssignments(device.id());
    if (!assignments.isRevoked(device.generation())) {
      Principal.checkTokensNotHeld(latest.catalog().getCredentials(), latest.asOf());
    }
    if (!assignments.isUnrevoked(device.generation())) {
      throw new LedgerException(
          LedgerException.Code.UNAUTHENTICATED, "uploadGrant is revoked or unknown");
    }
    Credential current = assignments.getCurrent();
    if (device.matchesCredential(current) && !Principal.hasExpired(current, latest.asOf())) {
      return new AccessState(null, current.getClinicianId(), current.getExpiresAt());
    }
    return new AccessState(
        latest.findReassignmentTime(device).isPresent() ? AccessEnd.REASSIGNED : AccessEnd.EXPIRED,
        "",
        0);
  }

  public List<Recall> readRecalls(
      String deviceId, List<HeldPackage> held, List<HeldPackage> cited) {
    Snapshot latest = readLatest();
    var recalls =
        new Recalls(latest, deviceId, latest.getAssignments(deviceId), false, true, held, Map.of());
    cited.forEach(recalls::addCited);
    held.forEach(recalls::addUnreplaced);
    return recalls.readRecalls();
  }

  /** Records that the device has erased its packages, at most once after each of its syncs. */
  public void recordErasure(String deviceId) {
    DeviceSync listing = DeviceSyncs.findLastListing(readLatest(), deviceId);
    if (listing == null || listing.getHeldPackageIdsCount() == 0) {
      return;
    }
    DeviceSync report =
        DeviceSync.newBuilder()
            .setDeviceId(deviceId)
            .setRelayed(true)
            .setReportsErasure(true)
            .build();
    var _ =
        transactions.commitPlan(
            Principal.ROOT,
            snapshot -> {
              var proposal = new Proposal();
              new SyncSlices(snapshot.catalog(), deviceId, /* includesCharts= */ false)
                  .finishSlices(report, proposal);
              return proposal;
            });
  }

  /** Reads without a barrier, for a tablet that has neither a token nor a grant. */
  public List<LostIntervals.Interval> listLostIntervals() {
    Snapshot local = transactions.getLocalSnapshot();
    return local.catalog().getLostIntervals().listIntervals(local.asOf());
  }

  private Snapshot readLatest() {
    return transactions.beginRead(Principal.ROOT, OptionalLong.empty());
  }
}
