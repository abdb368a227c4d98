package com.cireda.ledger.service.matching;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.StrongIdHolders;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.MatchCandidate;
import com.cireda.ledger.service.view.Page;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of candidates in groups: those of each patient with a probable one, those of each
 * shared number or name, and then those of the patients with only possible ones.
 */
final class CandidatePager {
  private static final int SCAN_GROUP_COUNT = 128;

  /** Bounds one request's work when the filter rejects most groups; the page is then short. */
  private static final int MAX_GROUP_COUNT = 4096;

  /** Bounds it when groups have many namesakes. */
  private static final int MAX_COMPARISON_COUNT = 1 << 16;

  /** Earlier releases' pages had neither limit, so theirs end only far beyond these. */
  private static final int EARLIER_LIMIT_FACTOR = 8;

  private enum Section {
    PROBABLE_PATIENTS,
    DUPLICATES,
    POSSIBLE_PATIENTS
  }

  /**
   * The first candidate of a page.
   *
   * @param group a patient, or a strong identifier as the patient id of no source
   */
  private record Cursor(Section section, Identifier group, int offset) {
    static Cursor ofStart(Section section, String sourceId) {
      return new Cursor(section, Identifier.newBuilder().setSourceId(sourceId).build(), 0);
    }

    String formatCursor() {
      return section.name()
          + ":"
          + offset
          + ":"
          + group.getSourceId().length()
          + ":"
          + group.getSourceId()
          + group.getPatientId();
    }

    static Cursor parseCursor(String text) {
      List<String> parts = Splitter.on(':').limit(4).splitToList(text);
      if (parts.size() < 4) {
        throw PageRequest.createCursorError();
      }
      String ids = parts.get(3);
      int sourceLength = parseNumber(parts.get(2), ids.length());
      return new Cursor(
          Enums.getIfPresent(Section.class, parts.get(0))
              .toJavaUtil()
              .orElseThrow(PageRequest::createCursorError),
          Identifier.newBuilder()
              .setSourceId(ids.substring(0, sourceLength))
              .setPatientId(ids.substring(sourceLength))
              .build(),
          parseNumber(parts.get(1), Integer.MAX_VALUE));
    }

    private static int parseNumber(String text, int maximum) {
      Integer number = Ints.tryParse(text);
      if (number == null || number < 0 || number > maximum) {
        throw PageRequest.createCursorError();
      }
      return number;
    }
  }

  private final Snapshot snapshot;
  private final CandidateFilter filter;
  private final PageRequest page;
  private final CandidateFinder finder;
  private final List<MatchCandidate> candidates = new ArrayList<>();
  private final int limitFactor;
  private int groupCount;
  private long byteCount;

  CandidatePager(Snapshot snapshot, CandidateFilter filter, PageRequest page) {
    this.snapshot = snapshot;
    this.filter = filter;
    this.page = page;
    finder = new CandidateFinder(snapshot);
    limitFactor =
        snapshot.getEnvironment().isEnabled(EngineFeature.SMALLER_PAGES) ? 1 : EARLIER_LIMIT_FACTOR;
  }

  Page<MatchCandidate> readPage() {
    Cursor first =
        page.cursor().isEmpty()
            ? Cursor.ofStart(Section.PROBABLE_PATIENTS, filter.sourceId())
            : Cursor.parseCursor(page.cursor());
    Cursor next = filter.memberId().isEmpty() ? addSections(first) : addMemberCandidates(first);
    snapshot.cluster().reserveMemory(byteCount);
    return new Page<>(snapshot.asOf(), candidates, next == null ? null : next.formatCursor());
  }

  private @Nullable Cursor addMemberCandidates(Cursor first) {
    var identity = finder.readIdentity(snapshot.getMember(filter.memberId()).getMemberId());
    var group = new ArrayList<MatchCandidate>();
    if (identity.member().getMergedInto().isEmpty()) {
      group.addAll(finder.listCandidates(identity));
      var strongIds = snapshot.catalog().getDirectory().getStrongIds();
      CandidateFinder.listDuplicateKeys(identity).stream()
          .flatMap(id -> finder.listDuplicates(strongIds.getHolders(id, snapshot.asOf())).stream())
          .filter(pair -> List.of(pair.member(), pair.otherMember()).contains(identity.member()))
          .forEach(group::add);
    }
    group.sort(Comparator.comparingInt(MatchCandidate::getScore).reversed());
    return addGroup(first, first.group, () -> group);
  }

  private @Nullable Cursor addSections(Cursor first) {
    for (Section section : Section.values()) {
      if (section.compareTo(first.section) < 0) {
        continue;
      }
      Cursor start = section == first.section ? first : Cursor.ofStart(section, filter.sourceId());
      Cursor next =
          switch (section) {
            case PROBABLE_PATIENTS -> addPatients(MatchGrade.PROBABLE, start);
            case DUPLICATES -> filter.sourceId().isEmpty() ? addDuplicates(start) : null;
            case POSSIBLE_PATIENTS ->
                filter.grade() == MatchGrade.PROBABLE
                    ? null
                    : addPatients(MatchGrade.POSSIBLE, start);
          };
      if (next != null) {
        return next;
      }
    }
    return null;
  }

  private @Nullable Cursor addPatients(MatchGrade grade, Cursor start) {
    Identifier from = start.group;
    while (true) {
      List<Identifier> patients =
          snapshot
              .catalog()
              .getMatchIndexes()
              .getGrades()
              .listPatients(grade, filter.sourceId(), from, snapshot.asOf(), SCAN_GROUP_COUNT + 1);
      for (Identifier id : patients.subList(0, Math.min(patients.size(), SCAN_GROUP_COUNT))) {
        Cursor next = addGroup(start, id, () -> finder.listCandidates(finder.getPatient(id)));
        if (next != null) {
          return next;
        }
      }
      if (patients.size() <= SCAN_GROUP_COUNT) {
        return null;
      }
      from = patients.getLast();
    }
  }

  private @Nullable Cursor addDuplicates(Cursor start) {
    for (StrongIdHolders holders :
        snapshot
            .catalog()
            .getDirectory()
            .getStrongIds()
            .scanShared(start.group.getPatientId(), snapshot.asOf())) {
      Identifier group = Identifier.newBuilder().setPatientId(holders.getStrongId()).build();
      Cursor next = addGroup(start, group, () -> finder.listDuplicates(holders));
      if (next != null) {
        return next;
      }
    }
    return null;
  }

  /** Returns the cursor of the next page if this one ends in the group. */
  private @Nullable Cursor addGroup(
      Cursor start, Identifier group, Supplier<List<? extends MatchCandidate>> comparer) {
    int firstOffset = group.equals(start.group) ? start.offset : 0;
    if (++groupCount > MAX_GROUP_COUNT
        || (groupCount > 1 && finder.getComparisonCount() / limitFactor >= MAX_COMPARISON_COUNT)) {
      return new Cursor(start.section, group, firstOffset);
    }
    List<? extends MatchCandidate> groupCandidates = comparer.get();
    for (int offset = firstOffset; offset < groupCandidates.size(); offset++) {
      if (filter.acceptsCandidate(groupCandidates.get(offset))) {
        if (ScanLimit.ofPage(page.limit())
            .isReachedBy(candidates.size(), byteCount / limitFactor)) {
          return new Cursor(start.section, group, offset);
        }
        candidates.add(groupCandidates.get(offset));
        byteCount += candidates.getLast().countBytes();
      }
    }
    return null;
  }
}
