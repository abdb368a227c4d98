package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.view.HeldPackage;
import com.cireda.ledger.core.view.Recall;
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

  /** {@code clinicianId} is the device's clinician if {@code accessEnd} is null, else empty. */
  public record AccessState(@Nullable AccessEnd accessEnd, String clinicianId) {}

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
    if (!assignments.isUnrevoked(device.generation())) {
      throw new LedgerException(
          LedgerException.Code.UNAUTHENTICATED, "uploadGrant is revoked or unknown");
    }
    Credential current = assignments.getCurrent();
    if (device.matchesCredential(current) && !Principal.hasExpired(current, latest.asOf())) {
      return new AccessState(null, current.getClinicianId());
    }
    return new AccessState(
        latest.findReassignmentTime(device).isPresent() ? AccessEnd.REASSIGNED : AccessEnd.EXPIRED,
        "");
  }

  public List<Recall> readRecalls(
      String deviceId, List<HeldPackage> held, List<HeldPackage> cited) {
    Snapshot latest = readLatest();
    var recalls =
        new Recalls(latest, deviceId, latest.getAssignments(deviceId), false, true, held, Map.of());
    cited.forEach(recalls::addCited);
    return recalls.readRecalls();
  }

  private Snapshot readLatest() {
    return transactions.beginRead(Principal.ROOT, OptionalLong.empty());
  }
}
