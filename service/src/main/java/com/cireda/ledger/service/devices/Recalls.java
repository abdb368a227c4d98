package com.cireda.ledger.service.devices;

import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.Recall;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the held and cited packages of which a device must delete everything. */
public final class Recalls {

  private final Snapshot snapshot;
  private final String deviceId;
  private final String clinicianId;
  private final boolean isPartial;
  private final List<Recall> reassigned = new ArrayList<>();
  private final Set<HeldPackage> candidates = new LinkedHashSet<>();
  private final Set<HeldPackage> lost = new LinkedHashSet<>();
  private final Set<HeldPackage> cited = new HashSet<>();

  /**
   * {@code events} are those of the sync, by member. If {@code isPartial}, no halted partition is
   * read.
   */
  public Recalls(
      Snapshot snapshot,
      String deviceId,
      Assignments assignments,
      boolean recallsAll,
      boolean isPartial,
      List<HeldPackage> held,
      Map<String, FlatEvent> events) {
    this.snapshot = snapshot;
    this.deviceId = deviceId;
    this.isPartial = isPartial;
    clinicianId = assignments.getClinicianId(snapshot.asOf());
    for (HeldPackage item : new LinkedHashSet<>(held)) {
      long issuedAt = PackageIds.parseSystemTime(item.packageId());
      String recipientId = assignments.getClinicianId(issuedAt);
      FlatEvent event = events.get(item.memberId());
      boolean hasFirstIdentity =
          event != null && event.state() != null && event.state().getIdentityVersion() == 1;
      if (recallsAll || (!recipientId.isEmpty() && !recipientId.equals(clinicianId))) {
        reassigned.add(new Recall(item, Recall.Reason.DEVICE_REASSIGNED));
      } else if (!hasFirstIdentity && hasIdentityChanged(snapshot, item.memberId(), issuedAt)) {
        candidates.add(item);
      }
    }
  }

  /** Reports a held package that a restore lost, unless it is recalled anyway. */
  public void addUnreplaced(HeldPackage item) {
    if (isLost(snapshot, item.packageId())
        && !candidates.contains(item)
        && reassigned.stream().map(Recall::held).noneMatch(item::equals)) {
      lost.add(item);
    }
  }

  /** Adds a package that any device of the clinician may have received. */
  public void addCited(HeldPackage item) {
    if (hasIdentityChanged(
        snapshot, item.memberId(), PackageIds.parseSystemTime(item.packageId()))) {
      candidates.add(item);
      cited.add(item);
    } else if (isLost(snapshot, item.packageId())) {
      lost.add(item);
    }
  }

  public static boolean isIssuedToClinician(
      Snapshot snapshot, MemberEvent event, String packageId, String clinicianId) {
    return PackageIds.isIssued(event, packageId, event.getDeviceId())
        && snapshot
            .getAssignments(event.getDeviceId())
            .getClinicianId(event.getSystemTime())
            .equals(clinicianId);
  }

  /** Whether a member's identity has changed since its package. */
  public boolean needsReads() {
    return !candidates.isEmpty();
  }

  public List<Recall> readRecalls() {
    record EventId(String memberId, long systemTime) {}
    var recalls = new ArrayList<>(reassigned);
    var readable = new ArrayList<HeldPackage>();
    for (HeldPackage item : candidates) {
      if (!isPartial || !snapshot.isHalted(item.memberId())) {
        readable.add(item);
      } else if (isLost(snapshot, item.packageId()) || isInCaseloadAtIssue(item)) {
        recalls.add(new Recall(item, Recall.Reason.IDENTITY_CHANGED));
      }
    }
    ListMultimap<EventId, HeldPackage> candidatesByEvent =
        Multimaps.index(
            readable,
            item -> new EventId(item.memberId(), PackageIds.parseSystemTime(item.packageId())));
    Iterator<List<Row>> answers =
        snapshot.streamRows(
            candidatesByEvent.keySet().stream()
                .map(id -> snapshot.planEventRead(id.memberId(), id.systemTime()))
                .toList());
    lost.forEach(item -> recalls.add(new Recall(item, Recall.Reason.PACKAGE_LOST)));
    for (EventId id : candidatesByEvent.keySet()) {
      MemberEvent event = FlatEvent.parseFirst(answers.next());
      for (HeldPackage item : candidatesByEvent.get(id)) {
        // A device learns nothing about a member through a package that was not issued to it.
        if (event == null
            ? isLost(snapshot, item.packageId())
            : (PackageIds.isIssued(event, item.packageId(), deviceId)
                || (cited.contains(item)
                    && isIssuedToClinician(snapshot, event, item.packageId(), clinicianId)))) {
          recalls.add(new Recall(item, Recall.Reason.IDENTITY_CHANGED));
        }
      }
    }
    return recalls;
  }

  /** Authorizes a recall from the catalog alone, if the package's event cannot be read. */
  private boolean isInCaseloadAtIssue(HeldPackage item) {
    return snapshot
        .catalog()
        .getSchedule()
        .listCaseload(clinicianId, PackageIds.parseSystemTime(item.packageId()))
        .containsKey(item.memberId());
  }

  /** A restore lost the record of such a package, but not the device's copy. */
  private static boolean isLost(Snapshot snapshot, String packageId) {
    long issuedAt = PackageIds.parseSystemTime(packageId);
    return snapshot.isLost(issuedAt);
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
