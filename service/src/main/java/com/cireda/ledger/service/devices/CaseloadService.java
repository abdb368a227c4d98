package com.cireda.ledger.service.devices;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.catalog.Credentials;
import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.TimeRange;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which members a clinician visits, and which a device holds. */
public record CaseloadService(Transactions transactions) {
  private static final long ACTION_RETENTION_MICROS = TimeUnit.DAYS.toMicros(30);

  /** A sync reads its caseload before it commits, by no more than this. */
  private static final long MAX_PLAN_AGE_MICROS = TimeUnit.MINUTES.toMicros(1);

  /**
   * What a breach assessment needs.
   *
   * @param heldMemberIds those whose packages the last sync issued, or listed as held
   * @param decidedMemberIds those of the uploaded actions, which a tablet retains for 30 days
   * @param noticeMemberIds those of the notices that it may have received; null before {@link
   *     EngineFeature#NOTICE_READ_TIMES}
   */
  public record DeviceContents(
      Assignments assignments,
      OptionalLong lastSyncAt,
      Set<String> heldMemberIds,
      Set<String> decidedMemberIds,
      @Nullable Set<String> noticeMemberIds) {}

  public AsOf<DeviceContents> readDevice(Principal user, String deviceId, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginAuditedRead(user, asOf, "readDevice", "", deviceId);
    Assignments assignments = snapshot.getAssignments(deviceId);
    if (assignments.history().isEmpty()) {
      throw new LedgerException(
          LedgerException.Code.NOT_FOUND, "device '" + deviceId + "' is not registered");
    }
    var saved = new SavedActions(snapshot, deviceId);
    DeviceSync last = saved.findLastDirectSync();
    var heldIds = new TreeSet<String>();
    var decidedIds = new TreeSet<String>();
    if (last != null) {
      List<Long> times =
          Stream.concat(
                  Stream.of(last.getSystemTime()),
                  last.getHeldPackageIdsList().stream().map(PackageIds::parseSystemTime))
              .filter(time -> time > 0 && time <= last.getSystemTime())
              .distinct()
              .toList();
      for (long time : selectSyncTimes(snapshot, deviceId, times)) {
        heldIds.addAll(listIssued(snapshot.rewindTo(time), deviceId, heldIds));
      }
    }
    saved
        .streamSyncsSince(last == null ? 0 : last.getSystemTime() - ACTION_RETENTION_MICROS)
        .forEach(sync -> decidedIds.addAll(sync.getActionMemberIdsList()));
    decidedIds.removeIf(id -> snapshot.findMember(id) == null);
    boolean listsNotices = snapshot.getEnvironment().isEnabled(EngineFeature.NOTICE_READ_TIMES);
    var noticeIds = new TreeSet<String>();
    if (listsNotices && last != null) {
      noticeIds.addAll(new HeldNotices(snapshot, assignments).listMemberIds(last.getSystemTime()));
      noticeIds.removeIf(id -> snapshot.findMember(id) == null);
    }
    transactions.auditMembers(
        user, "readDevice", Stream.of(heldIds, decidedIds, noticeIds).flatMap(Set::stream));
    OptionalLong lastSyncAt =
        last == null ? OptionalLong.empty() : OptionalLong.of(last.getSystemTime());
    return new AsOf<>(
        snapshot.asOf(),
        new DeviceContents(
            assignments, lastSyncAt, heldIds, decidedIds, listsNotices ? noticeIds : null));
  }

  /** A device can list any package id, but received packages only at the times of its syncs. */
  private static List<Long> selectSyncTimes(Snapshot snapshot, String deviceId, List<Long> times) {
    int partition = snapshot.catalog().getPartition(deviceId);
    Iterator<List<Row>> answers =
        snapshot.streamRows(
            times.stream()
                .map(time ->
                    new Read.Get(partition, Table.DEVICE_SYNCS, Keys.encode(deviceId, time)))
                .toList());
    var selected = new ArrayList<Long>();
    for (long time : times) {
      if (!answers.next().isEmpty()) {
        selected.add(time);
      }
    }
    return selected;
  }

  /**
   * Lists the members, other than {@code knownIds}, whose packages the device received at the time
   * of {@code synced}.
   */
  private static List<String> listIssued(Snapshot synced, String deviceId, Set<String> knownIds) {
    long time = synced.asOf();
    String clinicianId = synced.getAssignments(deviceId).getClinicianId(time);
    List<String> candidateIds =
        Stream.of(time - MAX_PLAN_AGE_MICROS, time)
            .flatMap(asOf ->
                synced.catalog().getSchedule().listCaseload(clinicianId, asOf).keySet().stream())
            .filter(id -> !knownIds.contains(id))
            .distinct()
            .toList();
    Iterator<List<Row>> answers =
        synced.streamRows(candidateIds.stream().map(id -> synced.planEventRead(id, time)).toList());
    var issuedIds = new ArrayList<String>();
    for (String memberId : candidateIds) {
      MemberEvent event = FlatEvent.parseFirst(answers.next());
      if (event != null && event.hasIssuedPackage() && event.getDeviceId().equals(deviceId)) {
        issuedIds.add(memberId);
      }
    }
    return issuedIds;
  }

  /** Lists the clinicians of uncancelled {@code visits} for whom this node knows no device. */
  public List<String> listCliniciansWithoutDevice(List<Visit> visits) {
    Credentials credentials = transactions.getLocalSnapshot().catalog().getCredentials();
    return visits.stream()
        .filter(visit -> !visit.getCancelled())
        .map(Visit::getClinicianId)
        .distinct()
        .filter(clinicianId -> !credentials.hasHadDevice(clinicianId))
        .toList();
  }

  /**
   * Lists by start the uncancelled visits of {@code clinicianId} and {@code memberId} that start
   * within {@code range}. One of the two may be empty.
   */
  public Page<Visit> listVisits(
      Principal user, String clinicianId, String memberId, TimeRange range, PageRequest page) {
    var after = Visit.newBuilder().setClinicianId(clinicianId).setStart(range.since());
    if (!page.cursor().isEmpty()) {
      String[] parts = page.cursor().split(" ", 2);
      Long start = Longs.tryParse(parts[0]);
      if (start == null || parts.length < 2) {
        throw PageRequest.createCursorError();
      }
      after.setStart(start).setVisitId(parts[1]);
    }
    Snapshot snapshot =
        transactions.beginAuditedRead(user, page.asOf(), "listVisits", memberId, clinicianId);
    List<Visit> visits =
        memberId.isEmpty()
            ? snapshot
                .catalog()
                .getSchedule()
                .listClinicianVisits(after.build(), range.until(), snapshot.asOf(), page.limit())
            : listMemberVisits(snapshot, memberId, after.build(), range.until(), page.limit());
    List<Visit> selected =
        visits.stream()
            .filter(visit -> clinicianId.isEmpty() || visit.getClinicianId().equals(clinicianId))
            .toList();
    transactions.auditMembers(user, "listVisits", selected.stream().map(Visit::getMemberId));
    return new Page<>(
        snapshot.asOf(),
        selected,
        visits.size() < page.limit()
            ? null
            : visits.getLast().getStart() + " " + visits.getLast().getVisitId());
  }

  /** Includes those of the members that are merged into {@code memberId}. */
  private static List<Visit> listMemberVisits(
      Snapshot snapshot, String memberId, Visit after, long until, int limit) {
    return Streams.stream(
            snapshot
                .catalog()
                .getDirectory()
                .iterateMergeTree(snapshot.getMember(memberId), snapshot.asOf()))
        .map(Member::getMemberId)
        .flatMap(id ->
            snapshot
                .catalog()
                .getSchedule()
                .listAllVisits(
                    id, Keys.getSuccessor(Schedule.encodeKey(id, after)), snapshot.asOf(), limit)
                .stream())
        .filter(visit -> visit.getStart() <= until)
        .sorted(
            Comparator.comparing(visit -> Schedule.encodeKey("", visit), Arrays::compareUnsigned))
        .limit(limit)
        .toList();
  }
}
