package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Table;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Visits by id, clinician and member. A visit keeps its member id; reads follow merges. */
public final class Schedule {
  private static final long LOOK_BACK_MICROS = TimeUnit.MICROSECONDS.convert(Duration.ofHours(12));
  private static final long LOOK_AHEAD_MICROS = TimeUnit.MICROSECONDS.convert(Duration.ofDays(3));

  private final Directory directory;
  private final VersionedTable<Visit> visitsById;
  private final VersionedTable<Visit> visitsByClinician;
  private final VersionedTable<Visit> visitsByMember;
  private final VisitedMemberFilter visitedMembers;

  Schedule(KeyValueReader reader, Directory directory) {
    this.directory = directory;
    visitedMembers = new VisitedMemberFilter(reader);
    visitsById = VersionedTable.of(reader, Table.VISITS, Visit.parser());
    visitsByClinician = VersionedTable.of(reader, Table.CLINICIAN_VISITS, Visit.parser());
    visitsByMember = VersionedTable.of(reader, Table.MEMBER_VISITS, Visit.parser());
  }

  public @Nullable Visit getVisit(String visitId, long asOf) {
    return visitsById.get(Keys.encode(visitId), asOf);
  }

  /** Returns by member, soonest first, the visits that a sync at {@code asOf} covers. */
  public SequencedMap<String, List<Visit>> listCaseload(String clinicianId, long asOf) {
    var caseload = new LinkedHashMap<String, List<Visit>>();
    byte[] from = Keys.encode(clinicianId, asOf - LOOK_BACK_MICROS);
    byte[] to = Keys.encode(clinicianId, asOf + LOOK_AHEAD_MICROS + 1);
    for (Visit visit : visitsByClinician.listValues(from, to, asOf, Integer.MAX_VALUE)) {
      String memberId = directory.resolveMerges(visit.getMemberId(), asOf);
      caseload.computeIfAbsent(memberId, _ -> new ArrayList<>(1)).add(visit);
    }
    return caseload;
  }

  /** Lists the member's current and future visits, with those of members merged into it. */
  public List<Visit> listMemberVisits(Member member, long asOf) {
    var visits = new ArrayList<>(listOwnVisits(member.getMemberId(), asOf, Integer.MAX_VALUE));
    for (String mergedId : member.getMergedFromList()) {
      Member merged = directory.getMember(mergedId, asOf);
      if (merged != null) {
        visits.addAll(listMemberVisits(merged, asOf));
      }
    }
    visits.sort(Comparator.comparingLong(Visit::getStart));
    return visits;
  }

  /** Returns the member's recomputation priority: its next visit, or {@code Long.MAX_VALUE}. */
  public long findNextVisitStart(String memberId, long asOf) {
    if (!visitedMembers.mayHaveVisit(memberId, asOf - LOOK_BACK_MICROS)) {
      return Long.MAX_VALUE;
    }
    List<Visit> visits = listOwnVisits(memberId, asOf, 1);
    return visits.isEmpty() ? Long.MAX_VALUE : visits.getFirst().getStart();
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
        writeIndexes(visit, systemTime, visit.toByteString(), writer);
      }
    }
  }

  private void writeIndexes(
      Visit visit, long systemTime, @Nullable ByteString value, KeyValueWriter writer) {
    visitsByClinician.put(writer, encodeKey(visit.getClinicianId(), visit), systemTime, value);
    visitsByMember.put(writer, encodeKey(visit.getMemberId(), visit), systemTime, value);
  }

  private static byte[] encodeKey(String ownerId, Visit visit) {
    return Keys.append(Keys.encode(ownerId, visit.getStart()), visit.getVisitId());
  }
}
