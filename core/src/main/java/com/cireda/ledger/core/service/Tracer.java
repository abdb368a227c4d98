package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.DeviceSync;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.IdentityChange;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.model.Separation;
import com.cireda.ledger.core.partition.Recommendations;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.view.ActionView;
import com.cireda.ledger.core.view.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Derives a link change's trace from history, so it needs no index and never changes. */
final class Tracer {
  private record Issued(String packageId, String memberId, String deviceId) {}

  private final Snapshot snapshot;
  private final Snapshot before;
  private final IdentityChange change;
  private final List<RecommendationVersion> versions = new ArrayList<>();
  private final Set<Issued> packages = new LinkedHashSet<>();
  private final List<ActionView> actions = new ArrayList<>();

  Tracer(Snapshot snapshot, IdentityChange change) {
    this.snapshot = snapshot;
    this.change = change;
    before = snapshot.rewindTo(change.getSystemTime() - 1);
  }

  Trace computeTrace() {
    List<Identifier> moved = change.getIdentifiersList();
    var identifiersByMember = new LinkedHashMap<String, List<Identifier>>();
    identifiersByMember.put(change.getFromMemberId(), moved);
    identifiersByMember.put(change.getIntoMemberId(), moved);
    for (Separation separation : Separations.listAll(before, change)) {
      identifiersByMember.put(
          separation.getMemberId(),
          Stream.concat(moved.stream(), separation.getIdentifiersList().stream()).toList());
    }
    identifiersByMember.forEach((memberId, identifiers) -> {
      Member member = before.findMember(memberId);
      if (member != null) {
        traceMember(memberId, member.getIdentityVersion(), identifiers);
      }
    });
    List<Fact> facts = before.readTimeline(change.getFromMemberId()).listRevisions(moved);
    return new Trace(change, facts, versions, traceRecalls(), actions);
  }

  private void traceMember(String memberId, int endedVersion, List<Identifier> identifiers) {
    var versionIds = new HashSet<VersionId>();
    for (RecommendationVersion version : before.readAllVersions(memberId)) {
      if (Recommendations.isAffected(version, endedVersion, identifiers)) {
        versions.add(version);
        versionIds.add(VersionId.of(version));
      }
    }
    for (MemberEvent event : snapshot.readEvents(memberId, 0)) {
      for (ActionView view : snapshot.listActions(memberId, event)) {
        if (packages.contains(
            new Issued(view.action().getPackageId(), memberId, view.deviceId()))) {
          actions.add(view);
        }
      }
      if (event.hasIssuedPackage()
          && (event.getState().getIdentityVersion() == endedVersion
              || AdviceAssembler.listStandingIds(memberId, event.getState()).stream()
                  .anyMatch(versionIds::contains))) {
        packages.add(
            new Issued(event.getIssuedPackage().getPackageId(), memberId, event.getDeviceId()));
      }
    }
  }

  private List<Trace.TracedPackage> traceRecalls() {
    List<String> deviceIds = packages.stream().map(Issued::deviceId).distinct().toList();
    var reads = new ArrayList<Read>();
    for (String deviceId : deviceIds) {
      reads.add(
          snapshot.planHistoryScan(
              Table.DEVICE_SYNCS, deviceId, before.asOf(), Integer.MAX_VALUE, false));
    }
    List<List<Row>> rows = snapshot.readRows(reads);
    var syncsByDevice = new HashMap<String, List<DeviceSync>>();
    for (int i = 0; i < deviceIds.size(); i++) {
      syncsByDevice.put(deviceIds.get(i), Messages.parseAll(DeviceSync.parser(), rows.get(i)));
    }
    var traced = new ArrayList<Trace.TracedPackage>();
    for (Issued issued : packages) {
      List<DeviceSync> syncs = syncsByDevice.getOrDefault(issued.deviceId(), List.of());
      traced.add(
          new Trace.TracedPackage(
              issued.packageId(),
              issued.memberId(),
              issued.deviceId(),
              syncs.stream().mapToLong(DeviceSync::getSystemTime).findFirst(),
              syncs.stream()
                  .filter(sync -> !sync.getHeldPackageIdsList().contains(issued.packageId()))
                  .mapToLong(DeviceSync::getSystemTime)
                  .findFirst()));
    }
    return traced;
  }
}
