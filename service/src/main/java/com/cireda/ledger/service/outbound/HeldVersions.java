package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.devices.DeviceSyncs;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.PackageView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Derives whether a device holds a standing version now, for a visit that is still due. That is so
 * if its last sync listed a package with the version and is no older than a package's validity, its
 * token has been valid since, and the member is in its clinician's caseload, as it was at that
 * sync.
 */
final class HeldVersions {
  private static final ScanLimit EVENT_BATCH = new ScanLimit(8, 8 << 10);

  /** Bounds the work for a member whose clients never list packages. It then counts as not held. */
  private static final int MAX_ROUND_COUNT = 128;

  /** The events before {@code endTime} have not been read. */
  private record Search(RecommendationVersion version, Set<String> clinicianIds, long endTime) {}

  private record Listing(long systemTime, Set<String> packageIds) {
    static final Listing EMPTY = new Listing(0, Set.of());
  }

  private final Snapshot snapshot;
  private final Map<String, Listing> listingsByDevice = new HashMap<>();

  HeldVersions(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  Set<VersionId> selectHeld(List<RecommendationVersion> standing) {
    var held = new HashSet<VersionId>();
    List<Search> searches =
        standing.stream()
            .map(version ->
                new Search(version, listClinicianIds(snapshot, version), snapshot.asOf() + 1))
            .filter(search -> !search.clinicianIds().isEmpty())
            .toList();
    for (int round = 0; round < MAX_ROUND_COUNT && !searches.isEmpty(); round++) {
      Iterator<List<Row>> answers =
          snapshot.readRows(searches.stream().map(this::planScan).toList()).iterator();
      var unfinished = new ArrayList<Search>();
      for (Search search : searches) {
        List<Row> rows = answers.next();
        if (rows.stream().anyMatch(row -> isHeld(FlatEvent.of(row.value()), search))) {
          held.add(VersionId.of(search.version()));
        } else if (EVENT_BATCH.isReachedBy(rows)) {
          unfinished.add(
              new Search(
                  search.version(),
                  search.clinicianIds(),
                  FlatEvent.of(rows.getLast().value()).systemTime()));
        }
      }
      searches = unfinished;
    }
    return held;
  }

  private static Set<String> listClinicianIds(Snapshot snapshot, RecommendationVersion version) {
    return snapshot
        .catalog()
        .getSchedule()
        .listMemberVisits(snapshot.getMember(version.getMemberId()), snapshot.asOf())
        .stream()
        .filter(visit -> visit.getStart() <= snapshot.asOf() + Schedule.LOOK_AHEAD_MICROS)
        .map(Visit::getClinicianId)
        .collect(Collectors.toSet());
  }

  /** Scans backwards, because a device holds one of its newest packages. */
  private Read planScan(Search search) {
    String memberId = search.version().getMemberId();
    return new Read.Scan(
        snapshot.catalog().getPartition(memberId),
        Table.EVENTS,
        Keys.encode(memberId, search.version().getSystemTime()),
        Keys.encode(memberId, search.endTime()),
        EVENT_BATCH,
        true);
  }

  private boolean isHeld(FlatEvent event, Search search) {
    if (!event.hasPackage()) {
      return false;
    }
    String deviceId = event.deviceId().decodeText();
    String clinicianId = snapshot.getAssignments(deviceId).getClinicianId(event.systemTime());
    if (!search.clinicianIds().contains(clinicianId)) {
      return false;
    }
    Listing listing = listingsByDevice.computeIfAbsent(deviceId, this::readListing);
    // A device deletes a package whose member has left the caseload after the sync that lists it.
    return listing.packageIds().contains(event.parsePackage().getPackageId())
        && listClinicianIds(snapshot.rewindTo(listing.systemTime()), search.version())
            .contains(clinicianId);
  }

  /** A device erases its packages when its token ends. */
  private Listing readListing(String deviceId) {
    DeviceSync last = DeviceSyncs.findLastListing(snapshot, deviceId);
    if (last == null || last.getSystemTime() + PackageView.VALIDITY_MICROS <= snapshot.asOf()) {
      return Listing.EMPTY;
    }
    Assignments assignments = snapshot.getAssignments(deviceId);
    Credential current = assignments.getCurrent();
    Credential atSync =
        snapshot.rewindTo(last.getSystemTime()).getAssignments(deviceId).getCurrent();
    if (!Principal.of(atSync).matchesCredential(current)
        || Principal.hasExpired(current, snapshot.asOf())) {
      return Listing.EMPTY;
    }
    // The sync that lists a package of an earlier clinician recalls it.
    return new Listing(
        last.getSystemTime(),
        last.getHeldPackageIdsList().stream()
            .filter(id ->
                assignments
                    .getClinicianId(PackageIds.parseSystemTime(id))
                    .equals(current.getClinicianId()))
            .collect(Collectors.toSet()));
  }
}
