package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Caseload;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Visit;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Visits by id, clinician and member. A visit keeps its member id; reads follow merges. */
public final class Schedule {
  public static final long LOOK_BACK_MICROS = TimeUnit.MICROSECONDS.convert(Duration.ofHours(12));
  public static final long LOOK_AHEAD_MICROS = TimeUnit.MICROSECONDS.convert(Duration.ofDays(3));

  /** Bounds a sync's entry and reply. A clinician has about 20. */
  private static final int MAX_CASELOAD_VISIT_COUNT = 2000;

  /** A moved or cancelled visit leaves a row behind, for as-of reads. */
  private static final int MAX_CASELOAD_ROW_COUNT = 100_000;

  /** Bounds {@link #countMemberRows}, and so a member's read and its identity changes. */
  public static final int MAX_MEMBER_ROW_COUNT = 10_000;

  /**
   * The visits that a sync covers, soonest first.
   *
   * @param omittedFrom present if a limit has left out visits, which start no earlier than this
   */
  public record SyncWindow(
      SequencedMap<String, List<Visit>> visitsByMember, OptionalLong omittedFrom) {}

  private static final int MAX_CHANGED_CLINICIAN_COUNT = 100_000;
  private static final long AFFINITY_MICROS = TimeUnit.DAYS.toMicros(4);

  private final CaseloadCache caseloads;
  private final Set<String> changedClinicianIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> syncTimesByClinician = new ConcurrentHashMap<>();
  private final Directory directory;
  private final VersionedTable<Visit> visitsById;
  private final VersionedTable<Visit> visitsByClinician;
  private final VersionedTable<Visit> visitsByMember;
  private final VisitedMemberFilter visitedMembers;

  Schedule(KeyValueReader reader, Directory directory, long openedAt, CacheSizes cacheSizes) {
    caseloads = new CaseloadCache(openedAt, cacheSizes.getCaseloadBytes());
    this.directory = directory;

    visitsById = VersionedTable.of(reader, Table.VISITS, Visit.parser());
    visitsByClinician = VersionedTable.of(reader, Table.CLINICIAN_VISITS, Visit.parser());
    visitsByMember = VersionedTable.of(reader, Table.MEMBER_VISITS, Visit.parser());
    visitedMembers = new VisitedMemberFilter(visitsByClinician, directory);
  }

  public @Nullable Visit getVisit(String visitId, long asOf) {
    return visitsById.get(Keys.encode(visitId), asOf);
  }

  /** Returns by member, soonest first, the visits that a sync at {@code asOf} covers. */
  public SequencedMap<String, List<Visit>> listCaseload(String clinicianId, long asOf) {
    return readSyncWindow(clinicianId, asOf).visitsByMember();
  }

  public SyncWindow readSyncWindow(String clinicianId, long asOf) {
    Caseload cached = caseloads.findCaseload(clinicianId, asOf);
    Caseload known = cached == null ? readCaseload(clinicianId, asOf) : cached;
    boolean isChecked =
        known.getUnmergedAt() > directory.getIdentityChangedAt() && known.getUnmergedAt() <= asOf;
    boolean hasMergedMember = false;
    var caseload = new LinkedHashMap<String, List<Visit>>();
    for (Visit visit : known.getVisitsList()) {
      String memberId =
          isChecked ? visit.getMemberId() : directory.resolveMerges(visit.getMemberId(), asOf);
      hasMergedMember |= !memberId.equals(visit.getMemberId());
      if (visit.getStart() >= asOf - LOOK_BACK_MICROS
          && visit.getStart() <= asOf + LOOK_AHEAD_MICROS) {
        caseload.computeIfAbsent(memberId, _ -> new ArrayList<>(1)).add(visit);
      }
    }
    if (!isChecked) {
      caseloads.putCaseload(
          clinicianId, known.toBuilder().setUnmergedAt(hasMergedMember ? 0 : asOf).build());
    }
    boolean isCut = known.hasOmittedFrom() && known.getOmittedFrom() <= asOf + LOOK_AHEAD_MICROS;
    return new SyncWindow(
        caseload, isCut ? OptionalLong.of(known.getOmittedFrom()) : OptionalLong.empty());
  }

  /** Returns false only if the clinician's visits have not changed after {@code systemTime}. */
  public boolean mayHaveChangedSince(String clinicianId, long systemTime) {
    return caseloads.getChangeTime(clinicianId) > systemTime;
  }

  /** Records in memory that a device of the clinician syncs through this node. */
  public void recordSync(String clinicianId, long systemTime) {
    syncTimesByClinician.put(clinicianId, systemTime);
  }

  /** Whether a device of the clinician has synced through this node in the last few days. */
  public boolean hasRecentSync(String clinicianId, long systemTime) {
    return systemTime - syncTimesByClinician.getOrDefault(clinicianId, 0L) < AFFINITY_MICROS;
  }

  /** Whether the clinician's sync window and its members can be read without the store. */
  public boolean isCaseloadCached(String clinicianId, long asOf) {
    List<String> memberIds = caseloads.findMemberIds(clinicianId, asOf);
    return memberIds != null && directory.areMembersCached(memberIds);
  }

  /** Makes {@link #isCaseloadCached} true. */
  public void cacheCaseload(String clinicianId, long asOf) {
    var _ = readSyncWindow(clinicianId, asOf);
    listVisitedIds(clinicianId, asOf).forEach(memberId -> directory.getMember(memberId, asOf));
  }

  /**
   * Lists the members of the visits around {@code asOf}. It follows no merge, and adds to no cache.
   */
  public List<String> listVisitedIds(String clinicianId, long asOf) {
    Caseload cached = caseloads.findCaseload(clinicianId, asOf);
    return Lists.transform(
        (cached == null ? readCaseload(clinicianId, asOf) : cached).getVisitsList(),
        Visit::getMemberId);
  }

  /** Returns the clinicians whose visits have changed since the last call, up to a limit. */
  public List<String> drainChangedClinicians() {
    List<String> drained = List.copyOf(changedClinicianIds);
    drained.forEach(changedClinicianIds::remove);
    return drained;
  }

  private Caseload readCaseload(String clinicianId, long asOf) {
    var caseload = Caseload.newBuilder().setSystemTime(asOf);
    byte[] from = Keys.encode(clinicianId, asOf - LOOK_BACK_MICROS);
    byte[] to =
        Keys.encode(clinicianId, asOf + LOOK_AHEAD_MICROS + CaseloadCache.LIFETIME_MICROS + 1);
    int rowCount = 0;
    for (Row row : visitsByClinician.scanRows(from, to)) {
      Visit visit = visitsByClinician.decodeValue(row.key(), row.value(), asOf);
      if (++rowCount > MAX_CASELOAD_ROW_COUNT
          || (visit != null && caseload.getVisitsCount() == MAX_CASELOAD_VISIT_COUNT)) {
        caseload.setOmittedFrom(
            Keys.decodeNumber(
                Arrays.copyOfRange(row.key(), from.length - Long.BYTES, from.length)));
        break;
      }
      if (visit != null) {
        caseload.addVisits(visit.toBuilder().clearClinicianId());
      }
    }
    return caseload.build();
  }

  /**
   * Lists by start and id the visits that follow the position of {@code after}, through {@code
   * until}.
   */
  public List<Visit> listClinicianVisits(Visit after, long until, long asOf, int limit) {
    String clinicianId = after.getClinicianId();
    return visitsByClinician.listValues(
        Keys.getSuccessor(encodeKey(clinicianId, after)),
        Keys.getPrefixEnd(Keys.encode(clinicianId, until)),
        asOf,
        limit);
  }

  /** Lists the member's current and future visits, with those of members merged into it. */
  public List<Visit> listMemberVisits(Member member, long asOf) {
    var visits = new ArrayList<Visit>();
    for (Member owner : directory.iterateMergeTree(member, asOf)) {
      visits.addAll(listOwnVisits(owner.getMemberId(), asOf, Integer.MAX_VALUE));
    }
    visits.sort(Comparator.comparingLong(Visit::getStart));
    return visits;
  }

  /**
   * Lists the visits that name {@code memberId}, past ones too, from {@link #encodeKey startKey}
   * on.
   */
  public List<Visit> listAllVisits(String memberId, byte[] startKey, long asOf, int limit) {
    byte[] prefix = Keys.encode(memberId);
    return visitsByMember.listValues(
        Arrays.compareUnsigned(startKey, prefix) > 0 ? startKey : prefix,
        Keys.getPrefixEnd(prefix),
        asOf,
        limit);
  }

  /** Indexes the ids of the member's present and former visits by the times of their changes. */
  public SetMultimap<Long, String> indexVisitChanges(String memberId, long asOf) {
    SetMultimap<Long, String> idsByTime = LinkedHashMultimap.create();
    byte[] prefix = Keys.encode(memberId);
    for (Row row : visitsByMember.scanRows(prefix, Keys.getPrefixEnd(prefix))) {
      List<VersionedTable.Version<Visit>> versions =
          visitsByMember.streamVersions(row.key(), row.value(), asOf).toList();
      // A removal has no value, but follows a version that has one.
      versions.stream()
          .flatMap(version -> Stream.ofNullable(version.value()))
          .findAny()
          .ifPresent(visit ->
              versions.forEach(version -> idsByTime.put(version.systemTime(), visit.getVisitId())));
    }
    return idsByTime;
  }

  /**
   * Counts the current and future visits of {@code member} and of those merged into it, with every
   * earlier start of a moved or cancelled one. It stops counting past {@link
   * #MAX_MEMBER_ROW_COUNT}.
   */
  public int countMemberRows(Member member, long asOf) {
    int rowCount = 0;
    for (Member owner : directory.iterateMergeTree(member, asOf)) {
      String memberId = owner.getMemberId();
      if (rowCount <= MAX_MEMBER_ROW_COUNT && mayHaveVisit(memberId, asOf)) {
        Iterable<Row> rows =
            visitsByMember.scanRows(
                Keys.encode(memberId, asOf - LOOK_BACK_MICROS),
                Keys.getPrefixEnd(Keys.encode(memberId)));
        rowCount += Iterables.size(Iterables.limit(rows, MAX_MEMBER_ROW_COUNT + 1));
      }
    }
    return rowCount;
  }

  /** Reads the store only while its filter is built, and has false positives. */
  public boolean mayHaveVisit(String memberId, long asOf) {
    return visitedMembers.mayHaveVisit(memberId, asOf);
  }

  /**
   * Returns the member's recomputation priority: its or a merged member's next visit, or {@code
   * Long.MAX_VALUE}.
   */
  public long findNextVisitStart(String memberId, long asOf) {
    Member member = mayHaveVisit(memberId, asOf) ? directory.readMember(memberId, asOf) : null;
    return member == null
        ? findOwnVisitStart(memberId, asOf)
        : Streams.stream(directory.iterateMergeTree(member, asOf))
            .mapToLong(owner -> findOwnVisitStart(owner.getMemberId(), asOf))
            .min()
            .orElseThrow();
  }

  /** Returns the start of the next visit that names {@code memberId}, or {@code Long.MAX_VALUE}. */
  public long findOwnVisitStart(String memberId, long asOf) {
    List<Visit> visits =
        mayHaveVisit(memberId, asOf) ? listOwnVisits(memberId, asOf, 1) : List.of();
    return visits.isEmpty() ? Long.MAX_VALUE : visits.getFirst().getStart();
  }

  /** The receiving member may gain the visits of merged members. */
  void applyIdentityChange(CatalogChange change) {
    if (change.hasIdentityChange()) {
      visitedMembers.addMember(change.getIdentityChange().getIntoMemberId());
    }
  }

  private List<Visit> listOwnVisits(String memberId, long asOf, int limit) {
    byte[] from = Keys.encode(memberId, asOf - LOOK_BACK_MICROS);
    return visitsByMember.listValues(from, Keys.getPrefixEnd(Keys.encode(memberId)), asOf, limit);
  }

  /** Applies visits with distinct ids. */
  void applyVisits(List<Visit> visits, long systemTime, KeyValueWriter writer) {
    for (Visit visit : visits) {
      Visit previous = getVisit(visit.getVisitId(), systemTime);
      if (previous != null && !previous.getCancelled()) {
        writeIndexes(previous, systemTime, null, writer);
      }
      visitsById.put(writer, Keys.encode(visit.getVisitId()), systemTime, visit.toByteString());
      if (!visit.getCancelled()) {
        visitedMembers.addMember(visit.getMemberId());
        visitedMembers.addMember(directory.resolveMerges(visit.getMemberId(), systemTime - 1));
        writeIndexes(visit, systemTime, visit.toByteString(), writer);
      }
    }
  }

  private void writeIndexes(
      Visit visit, long systemTime, @Nullable ByteString value, KeyValueWriter writer) {
    caseloads.recordChange(visit.getClinicianId(), systemTime);
    if (changedClinicianIds.size() < MAX_CHANGED_CLINICIAN_COUNT) {
      changedClinicianIds.add(visit.getClinicianId());
    }
    visitsByClinician.put(writer, encodeKey(visit.getClinicianId(), visit), systemTime, value);
    visitsByMember.put(writer, encodeKey(visit.getMemberId(), visit), systemTime, value);
  }

  public static byte[] encodeKey(String ownerId, Visit visit) {
    return Keys.append(Keys.encode(ownerId, visit.getStart()), visit.getVisitId());
  }
}
