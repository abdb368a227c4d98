package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.service.advice.AdviceAssembler;
import com.cireda.ledger.service.devices.DeviceSyncs;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.SectionPager;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Trace;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a link change's trace from history, so it needs no index and never changes. */
final class Tracer {
  private static final ScanLimit FIRST_SYNCS = new ScanLimit(16, 16 << 10);
  private static final int DEVICES_PER_READ = 32;

  /** What one event adds to the trace. */
  private sealed interface Item {}

  private record Issued(String packageId, String memberId, String deviceId) implements Item {}

  private record Decided(ActionView action) implements Item {}

  private final Snapshot snapshot;
  private final Snapshot before;
  private final IdentityChange change;
  private final SectionPager pager;
  private final List<RecommendationVersion> versions = new ArrayList<>();
  private final List<Issued> packages = new ArrayList<>();
  private final List<ActionView> actions = new ArrayList<>();

  Tracer(Snapshot snapshot, IdentityChange change, PageRequest page) {
    this.snapshot = snapshot;
    this.change = change;
    before = snapshot.rewindTo(change.getSystemTime() - 1);
    pager = new SectionPager(page);
  }

  AsOf<Trace> computeTrace() {
    List<Identifier> moved = change.getIdentifiersList();
    var identifiersByMember = new LinkedHashMap<String, List<Identifier>>();
    identifiersByMember.put(change.getFromMemberId(), moved);
    identifiersByMember.put(change.getIntoMemberId(), moved);
    // A preview's change is later than its snapshot.
    int engineVersion = getEngineVersion(Math.min(change.getSystemTime(), snapshot.asOf()));
    List<Separations.Placement> placements = Separations.listAll(before, change, engineVersion);
    for (Separations.Placement placement : placements) {
      identifiersByMember.put(
          placement.member().getMemberId(),
          Stream.concat(moved.stream(), placement.separated().stream()).toList());
    }
    var movedSet = new HashSet<>(FindingOwners.listMoved(before, change, placements));
    List<Fact> facts =
        before.readWholeChart(
            change.getFromMemberId(),
            chart ->
                pager.collectFacts(start ->
                    new ChartRecords(chart, snapshot.getEnvironment().engineVersion())
                        .iterateParts(
                            before.asOf(),
                            start,
                            record ->
                                Iterables.filter(
                                    record.getRevisions(),
                                    fact ->
                                        Timeline.isObservation(fact)
                                            && Timeline.isFrom(fact, movedSet)))));
    identifiersByMember.forEach((memberId, identifiers) -> {
      Member member = before.findMember(memberId);
      if (member != null) {
        new MemberTracer(memberId, member.getIdentityVersion(), identifiers).traceMember();
      }
    });
    return pager.toPage(
        snapshot,
        new Trace(
            change,
            facts.stream().map(snapshot::addCodeName).toList(),
            versions,
            traceRecalls(),
            actions));
  }

  private List<Trace.TracedPackage> traceRecalls() {
    var unconfirmedByDevice = new LinkedHashMap<String, Set<Issued>>();
    packages.forEach(issued ->
        unconfirmedByDevice.computeIfAbsent(issued.deviceId(), _ -> new HashSet<>()).add(issued));
    var recallingSyncs = new HashMap<Issued, DeviceSync>();
    var recallTimes = new HashMap<String, OptionalLong>();
    var confirmationTimes = new HashMap<Issued, OptionalLong>();
    for (List<String> deviceIds :
        Iterables.partition(unconfirmedByDevice.keySet(), DEVICES_PER_READ)) {
      List<Read.Scan> scans = deviceIds.stream().map(this::planSyncScan).toList();
      Iterator<List<Row>> answers = snapshot.readRows(scans).iterator();
      for (String deviceId : deviceIds) {
        Read.Scan scan = planSyncScan(deviceId);
        List<Row> firstRows = answers.next();
        Iterable<Row> rows =
            RowScanner.scanRows(
                scan, read -> read.equals(scan) ? firstRows : snapshot.readRows(read));
        for (DeviceSync stored : RowScanner.parseRows(DeviceSync.parser(), rows)) {
          if (stored.getRelayed()) {
            continue;
          }
          DeviceSync sync = DeviceSyncs.resolveLists(snapshot, deviceId, stored);
          var time = OptionalLong.of(sync.getSystemTime());
          recallTimes.putIfAbsent(sync.getDeviceId(), time);
          Set<Issued> unconfirmed =
              Objects.requireNonNull(unconfirmedByDevice.get(sync.getDeviceId()));
          var heldIds = new HashSet<>(sync.getHeldPackageIdsList());
          for (Issued issued : unconfirmed) {
            if (heldIds.contains(issued.packageId())) {
              recallingSyncs.put(issued, sync);
            } else if (isSentAfterReceipt(sync, issued, recallingSyncs.get(issued))) {
              confirmationTimes.put(issued, time);
            }
          }
          unconfirmed.removeIf(confirmationTimes::containsKey);
          if (unconfirmed.isEmpty()) {
            break;
          }
        }
      }
    }
    return packages.stream()
        .map(issued ->
            new Trace.TracedPackage(
                issued.packageId(),
                issued.memberId(),
                issued.deviceId(),
                recallTimes.getOrDefault(issued.deviceId(), OptionalLong.empty()),
                confirmationTimes.getOrDefault(issued, OptionalLong.empty())))
        .toList();
  }

  /**
   * A request that the device abandoned can commit at any later time, and lacks the packages that
   * its resend got. So an omission counts only if the request shows that it is newer.
   */
  private boolean isSentAfterReceipt(DeviceSync sync, Issued issued, @Nullable DeviceSync recall) {
    long issuedAt = PackageIds.parseSystemTime(issued.packageId());
    return (sync.getNoticesAfter() >= issuedAt && sync.getNoticesAfter() < sync.getSystemTime())
        || (recall != null && mayFollowRecall(sync, recall, issuedAt))
        || sync.getFirstSequence() != 0
        || sync.getHeldPackageIdsList().stream()
            .anyMatch(id -> PackageIds.parseSystemTime(id) >= issuedAt)
        || !EngineFeature.CONFIRMED_RECALLS.isEnabledIn(getEngineVersion(sync.getSystemTime()));
  }

  /**
   * A client that states {@code noticesAfter} must show its order with that, unless a reassignment
   * has given it another clinician's. Its very first request states none.
   */
  private boolean mayFollowRecall(DeviceSync sync, DeviceSync recall, long issuedAt) {
    if (recall.getNoticesAfter() >= issuedAt) {
      Assignments assignments = snapshot.getAssignments(sync.getDeviceId());
      if (!sync.hasNoticesAfter()
          || assignments
              .getClinicianId(issuedAt)
              .equals(assignments.getClinicianId(sync.getSystemTime()))) {
        return false;
      }
    }
    return Set.copyOf(recall.getHeldPackageIdsList()).containsAll(sync.getHeldPackageIdsList());
  }

  private int getEngineVersion(long systemTime) {
    return snapshot.catalog().getEnvironments().get(systemTime).engineVersion();
  }

  private Read.Scan planSyncScan(String deviceId) {
    return new Read.Scan(
        snapshot.catalog().getPartition(deviceId),
        Table.DEVICE_SYNCS,
        Keys.encode(deviceId, before.asOf() + 1),
        Keys.encode(deviceId, snapshot.asOf() + 1),
        FIRST_SYNCS,
        false);
  }

  /** Looks up the versions and packages that earlier pages have scanned. */
  private final class MemberTracer {
    private final String memberId;
    private final int endedVersion;
    private final List<Identifier> identifiers;
    private final Set<Identifier> identifierSet;
    private final Map<VersionId, Boolean> isAffectedByVersion = new HashMap<>();
    private final Map<Long, Optional<Issued>> affectedPackagesByTime = new HashMap<>();

    MemberTracer(String memberId, int endedVersion, List<Identifier> identifiers) {
      this.memberId = memberId;
      this.endedVersion = endedVersion;
      this.identifiers = identifiers;
      identifierSet = Set.copyOf(identifiers);
    }

    void traceMember() {
      long unaffectedTime = findUnaffectedTime();
      List<VersionId> lastUnaffected =
          unaffectedTime == 0
              ? List.of()
              : Lists.transform(
                  before.rewindTo(unaffectedTime).readState(memberId).getRecommendationsList(),
                  state -> VersionId.of(memberId, state));
      versions.addAll(
          pager.collectVersions(
              before,
              memberId,
              Keys.encode(memberId),
              lastUnaffected,
              version ->
                  isAffectedByVersion.computeIfAbsent(
                      VersionId.of(version), _ -> isAffected(version))));
      for (Item item : pager.collectEvents(snapshot, memberId, unaffectedTime, this::listItems)) {
        switch (item) {
          case Issued issued -> packages.add(issued);
          case Decided(ActionView action) -> actions.add(action);
        }
      }
    }

    /**
     * Returns a system time up to which the member had neither the ended identity version nor any
     * of the identifiers. Earlier releases' pages ended where their scans did, so they skip
     * nothing.
     */
    private long findUnaffectedTime() {
      if (!snapshot.getEnvironment().isEnabled(EngineFeature.SPLIT_RESTORATION)) {
        return 0;
      }

      return before
          .catalog()
          .getDirectory()
          .streamVersions(memberId, before.asOf())
          .filter(version ->
              version.member().getIdentityVersion() == endedVersion
                  || !Collections.disjoint(identifierSet, version.member().getIdentifiersList()))
          .mapToLong(version -> version.systemTime() - 1)
          .min()
          .orElseThrow();
    }

    private List<Item> listItems(MemberEvent event) {
      var items = new ArrayList<Item>();
      for (ActionView view : snapshot.listActions(memberId, event)) {
        var cited = new Issued(view.action().getPackageId(), memberId, view.deviceId());
        long issuedAt = PackageIds.parseSystemTime(cited.packageId());
        if (issuedAt < event.getSystemTime()
            && affectedPackagesByTime
                .computeIfAbsent(issuedAt, this::readAffectedPackage)
                .equals(Optional.of(cited))) {
          items.add(new Decided(view));
        }
      }
      affectedPackagesByTime
          .computeIfAbsent(event.getSystemTime(), _ -> findAffectedPackage(event))
          .ifPresent(items::add);
      return items;
    }

    private Optional<Issued> readAffectedPackage(long issuedAt) {
      List<Row> rows = snapshot.readRows(snapshot.planEventRead(memberId, issuedAt));
      return Optional.ofNullable(FlatEvent.parseFirst(rows)).flatMap(this::findAffectedPackage);
    }

    private Optional<Issued> findAffectedPackage(MemberEvent event) {
      return event.hasIssuedPackage()
              && (event.getState().getIdentityVersion() == endedVersion
                  || hasSeparatedChart(event)
                  || AdviceAssembler.listStandingIds(memberId, event.getState()).stream()
                      .anyMatch(this::isAffected))
          ? Optional.of(
              new Issued(event.getIssuedPackage().getPackageId(), memberId, event.getDeviceId()))
          : Optional.empty();
    }

    /** A chart shows the facts that no recommendation cites too. */
    private boolean hasSeparatedChart(MemberEvent event) {
      return event.getIssuedPackage().getHasChart()
          && change.getKind() == IdentityChange.Kind.SPLIT
          && event.getSystemTime() <= before.asOf()
          && snapshot.getEnvironment().isEnabled(EngineFeature.MERGED_MEMBER_ADVICE)
          && !Collections.disjoint(
              identifierSet,
              before.rewindTo(event.getSystemTime()).getMember(memberId).getIdentifiersList());
    }

    private boolean isAffected(VersionId id) {
      return isAffectedByVersion.computeIfAbsent(
          id, _ -> isAffected(Objects.requireNonNull(snapshot.readVersions(List.of(id)).get(id))));
    }

    private boolean isAffected(RecommendationVersion version) {
      return version.getSystemTime() <= before.asOf()
          && Recommendations.isAffected(version, endedVersion, identifiers);
    }
  }
}
