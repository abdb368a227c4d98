package com.cireda.ledger.service.identity;

import com.cireda.ledger.model.RecentAccesses;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A device's request for a member that its clinician has no visit with. */
record UnscheduledAccess(Principal device, String memberId, String reason) {
  private static final long WINDOW_MICROS = TimeUnit.HOURS.toMicros(24);

  /** A repetition within this time keeps the visit's start, because each new start adds rows. */
  private static final long REPEAT_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** A clinician sees about 8 patients a day, so this covers a colleague's whole round. */
  private static final int MAX_USUAL_COUNT = 10;

  private static final int DEFAULT_MAX_COUNT = 40;

  static int getMaxCount(RecentAccesses accesses) {
    return accesses.getMaxCount() == 0 ? DEFAULT_MAX_COUNT : accesses.getMaxCount();
  }

  Visit createVisit(Snapshot snapshot) {
    // Ids may contain the separator, and two devices must never share a visit id.
    String escapedDeviceId = device.id().replace("%", "%25").replace(":", "%3A");
    var visit =
        Visit.newBuilder()
            .setVisitId("unscheduled:" + escapedDeviceId + ':' + memberId)
            .setClinicianId(snapshot.authenticatePrincipal(device).getClinicianId())
            .setMemberId(memberId);
    Visit previous = snapshot.catalog().getSchedule().getVisit(visit.getVisitId(), snapshot.asOf());
    long start =
        previous != null && Math.abs(snapshot.asOf() - previous.getStart()) < REPEAT_MICROS
            ? previous.getStart()
            : snapshot.asOf();
    return visit.setStart(start).build();
  }

  /** Adds the count, the audit record and any review item. A member counts once in the window. */
  Proposal addRecords(Snapshot snapshot, Proposal proposal) {
    // The package of a merged member is its survivor's.
    String survivorId = snapshot.catalog().getDirectory().resolveMerges(memberId, snapshot.asOf());
    String clinicianId = snapshot.authenticatePrincipal(device).getClinicianId();
    proposal.claimExclusive(ClaimKeys.hashRecentAccesses(clinicianId));
    RecentAccesses stored = snapshot.catalog().getCredentials().getRecentAccesses(clinicianId);
    int maxCount = getMaxCount(stored);
    List<RecentAccesses.Access> recent =
        stored.getAccessesList().stream()
            .filter(access -> access.getTime() > snapshot.asOf() - WINDOW_MICROS)
            .toList();
    if (recent.stream().noneMatch(access -> access.getMemberId().equals(memberId))) {
      if (recent.size() >= maxCount) {
        throw new LedgerException(
            LedgerException.Code.ACCESS_LIMIT_REACHED,
            "clinician '"
                + clinicianId
                + "' has opened "
                + maxCount
                + " members without a visit in 24 hours; schedule a visit, or retry after "
                + Transactions.formatTime(
                    recent.get(recent.size() - maxCount).getTime() + WINDOW_MICROS));
      }
      proposal
          .editCatalog()
          .getRecentAccessesBuilder()
          .setClinicianId(clinicianId)
          .setMaxCount(stored.getMaxCount())
          .addAllAccesses(recent)
          .addAccessesBuilder()
          .setMemberId(memberId)
          .setTime(snapshot.asOf());
      if (recent.size() >= Math.max(MAX_USUAL_COUNT, maxCount / 4)) {
        proposal
            .editSlice(snapshot.catalog().getPartition(survivorId))
            .getAccessReviewBuilder()
            .setMemberId(survivorId)
            .addItemsBuilder()
            .setCause(ReviewItem.Cause.UNUSUAL_ACCESS)
            .setDeviceId(device.id())
            .setAccessReason(reason)
            .setAccessCount(recent.size() + 1);
      }
    }
    boolean isMerged = !survivorId.equals(memberId);
    Proposal audited =
        Transactions.addAudit(
            proposal, snapshot, device, "unscheduledAccess", isMerged ? "" : memberId, reason);
    if (isMerged) {
      // A split can return the visit to the requested member.
      audited
          .editSlice(snapshot.catalog().getPartition(""))
          .getAuditBuilder()
          .addMemberIds(memberId)
          .addMemberIds(survivorId);
    }
    return audited;
  }
}
