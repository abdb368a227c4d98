package com.cireda.ledger.core.service;

import com.cireda.ledger.core.catalog.Assignments;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.partition.PackageIds;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.view.HeldPackage;
import com.cireda.ledger.core.view.Recall;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Finds the held packages that a device must delete. */
final class Recalls {
  private Recalls() {}

  /** Reads a partition only for a member whose identity has changed since its package. */
  static List<Recall> listAll(
      Snapshot snapshot, String deviceId, Assignments assignments, List<HeldPackage> held) {
    String clinicianId = assignments.getClinicianId(snapshot.asOf());
    var recalls = new ArrayList<Recall>();
    var candidates = new ArrayList<HeldPackage>();
    var reads = new ArrayList<Read>();
    for (HeldPackage item : new LinkedHashSet<>(held)) {
      long issuedAt = PackageIds.parseSystemTime(item.packageId());
      String recipientId = assignments.getClinicianId(issuedAt);
      if (!recipientId.isEmpty() && !recipientId.equals(clinicianId)) {
        recalls.add(new Recall(item, Recall.Reason.DEVICE_REASSIGNED));
      } else if (hasIdentityChanged(snapshot, item.memberId(), issuedAt)) {
        candidates.add(item);
        reads.add(snapshot.planEventRead(item.memberId(), issuedAt));
      }
    }
    // A device learns nothing about a member through a package that was not issued to it.
    List<List<Row>> rows = snapshot.readRows(reads);
    for (int i = 0; i < candidates.size(); i++) {
      MemberEvent event = Messages.parseFirst(MemberEvent.parser(), rows.get(i));
      String packageId = candidates.get(i).packageId();
      if (event == null
          ? isLost(snapshot, packageId)
          : PackageIds.isIssued(event, packageId, deviceId)) {
        recalls.add(new Recall(candidates.get(i), Recall.Reason.IDENTITY_CHANGED));
      }
    }
    return recalls;
  }

  /** A restore lost the record of such a package, but not the device's copy. */
  private static boolean isLost(Snapshot snapshot, String packageId) {
    long issuedAt = PackageIds.parseSystemTime(packageId);
    return snapshot.catalog().getLostIntervals().findInterval(issuedAt, snapshot.asOf()) != null;
  }

  private static boolean hasIdentityChanged(Snapshot snapshot, String memberId, long issuedAt) {
    Member now = snapshot.findMember(memberId);
    if (now == null || now.getIdentityVersion() == 1 || issuedAt >= snapshot.asOf()) {
      return false;
    }
    Member then = snapshot.rewindTo(issuedAt).findMember(memberId);
    return then != null && then.getIdentityVersion() != now.getIdentityVersion();
  }
}
