package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.engine.summary.Placement.Role;
import com.google.common.base.Suppliers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Groups the candidates of one section, and bounds their number and size. The result does not
 * depend on the order in which they are added. An encoded section has a header, the shown
 * candidates, those that a later fact can reveal, and the contents of the latter.
 */
final class SectionBuilder {
  private static final int MAX_ITEM_COUNT = 100;
  private static final int MAX_BYTES = 32 << 10;

  /** Bounds the memory for a streamed chart. Further candidates count as omitted. */
  private static final int MAX_CANDIDATE_COUNT = 20_000;

  /** With more candidates than this, only the shown ones are encoded. */
  private static final int MAX_EXTENSIBLE_COUNT = 1000;

  /** The two times of expiry, and the number of candidates. */
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final Comparator<Candidate> NEWEST_FIRST =
      (first, second) ->
          first.time != second.time
              ? Long.compare(second.time, first.time)
              : first.position != second.position
                  ? Long.compare(first.position, second.position)
                  : Integer.compare(first.recordHash, second.recordHash);

  private static final Comparator<Candidate> BY_SERIES =
      (first, second) ->
          first.groupHash != second.groupHash
              ? Long.compare(first.groupHash, second.groupHash)
              : first.seriesHash != second.seriesHash
                  ? Long.compare(first.seriesHash, second.seriesHash)
                  : NEWEST_FIRST.compare(first, second);

  private final List<Candidate> candidates = new ArrayList<>();

  /** The hidden candidates that time, or a revision of a recent record, can remove or reveal. */
  private final List<Candidate> reserves = new ArrayList<>();

  // The result of selectItems, in which the candidates are in one of these.
  private final List<Candidate> shownCandidates = new ArrayList<>();
  private final List<Candidate> unshownCandidates = new ArrayList<>();

  private final RecentRecords recent;
  private int droppedCount;
  private boolean isIncomplete;

  SectionBuilder(RecentRecords recent) {
    this.recent = recent;
  }

  /** Continues {@code section}, which an extensible builder has encoded with {@code shown}. */
  void addSection(ByteSpan section, ChartSummary.Section shown) {
    isIncomplete = shown.isIncomplete();
    ByteBuffer input = ByteBuffer.wrap(section.data(), section.start(), section.getLength());
    int count = input.position(section.start() + 2 * Long.BYTES).getInt();
    int contentStart = input.position() + count * Candidate.STORED_BYTES;
    var contents = new WireReader(new ByteSpan(section.data(), contentStart, section.end()));
    for (int index = 0; index < count; index++) {
      candidates.add(
          new Candidate(
              input,
              index < shown.items().size()
                  ? shown.items().get(index).content()
                  : ChartFact.read(contents)));
    }
  }

  /**
   * Returns the first time at which the shown items may change, whatever else {@code section} has.
   */
  static long readExpiry(ByteSpan section) {
    return readTime(section, 0);
  }

  /** Returns the first time at which a candidate of {@code section} changes, even a hidden one. */
  static long readNextChange(ByteSpan section) {
    return readTime(section, Long.BYTES);
  }

  private static long readTime(ByteSpan section, int offset) {
    return ByteBuffer.wrap(section.data()).getLong(section.start() + offset);
  }

  /** Returns false if a candidate has changed by {@code asOf} other than by aging out. */
  boolean tryRemoveExpired(long asOf) {
    candidates.removeIf(candidate -> candidate.nextChange <= asOf && candidate.agesOut());
    return candidates.stream().allMatch(candidate -> candidate.nextChange > asOf);
  }

  void markIncomplete() {
    isIncomplete = true;
  }

  void addCandidate(Candidate candidate) {
    candidates.add(candidate);
    if (candidates.size() == 2 * MAX_CANDIDATE_COUNT) {
      removeHidden();
      candidates.addAll(reserves);
      reserves.clear();
      if (candidates.size() > MAX_CANDIDATE_COUNT) {
        candidates.sort(NEWEST_FIRST);
        droppedCount += candidates.size() - MAX_CANDIDATE_COUNT;
        candidates.subList(MAX_CANDIDATE_COUNT, candidates.size()).clear();
      }
    }
  }

  /** Returns false, and leaves this builder unusable, unless exactly one has {@code recordHash}. */
  boolean tryRemoveCandidate(int recordHash) {
    int previousCount = candidates.size();
    candidates.removeIf(candidate -> candidate.recordHash == recordHash);
    return candidates.size() == previousCount - 1;
  }

  /** Whether the encoded section has every candidate. Call it after {@link #selectItems}. */
  boolean isExtensible() {
    return droppedCount == 0 && candidates.size() + reserves.size() <= MAX_EXTENSIBLE_COUNT;
  }

  /** Takes every group's newest fact before any group's second. */
  ChartSummary.Section selectItems(Consumer<Candidate> factEncoder) {
    removeHidden();
    List<List<Candidate>> groups = listGroups(unshownCandidates);
    int[] shownCounts = new int[groups.size()];
    int totalCount = candidates.size() - unshownCandidates.size();
    int shownCount = 0;
    int plainBytes = 0;
    for (int rank = 0;
        shownCount < Math.min(totalCount, MAX_ITEM_COUNT) && plainBytes < MAX_BYTES;
        rank++) {
      for (int group = 0;
          group < groups.size() && shownCount < MAX_ITEM_COUNT && plainBytes < MAX_BYTES;
          group++) {
        if (rank < groups.get(group).size()) {
          Candidate candidate = groups.get(group).get(rank);
          factEncoder.accept(candidate);
          plainBytes += candidate.getPlainBytes();
          shownCounts[group]++;
          shownCount++;
        }
      }
    }
    var items = new ArrayList<ChartSummary.Item>(shownCount);
    for (int group = 0; group < groups.size(); group++) {
      for (int rank = 0; rank < groups.get(group).size(); rank++) {
        Candidate candidate = groups.get(group).get(rank);
        if (rank < shownCounts[group]) {
          shownCandidates.add(candidate);
          items.add(candidate.toItem(group));
        } else {
          unshownCandidates.add(candidate);
        }
      }
    }
    return new ChartSummary.Section(items, droppedCount + totalCount - shownCount, isIncomplete);
  }

  /**
   * Call it after {@link #selectItems}. Only the latent reserves are the same on every path, so the
   * others do not expire the chart.
   */
  long computeExpiry() {
    long expiresAt = Long.MAX_VALUE;
    for (Candidate candidate : candidates) {
      expiresAt = Math.min(expiresAt, candidate.nextChange);
    }
    for (Candidate reserve : reserves) {
      expiresAt = reserve.isLatent() ? Math.min(expiresAt, reserve.nextChange) : expiresAt;
    }
    return expiresAt;
  }

  /** Call it after {@link #selectItems}, whose result has the contents of the shown candidates. */
  ByteSpan encodeSection(Consumer<Candidate> factEncoder) {
    long expiresAt = computeExpiry();
    long nextChange =
        reserves.stream().mapToLong(reserve -> reserve.nextChange).reduce(expiresAt, Math::min);
    var hidden = new ArrayList<Candidate>();
    if (isExtensible()) {
      hidden.addAll(unshownCandidates);
      hidden.addAll(reserves);
    }
    hidden.forEach(factEncoder);
    int count = shownCandidates.size() + hidden.size();
    ByteBuffer head = ByteBuffer.allocate(HEADER_BYTES + count * Candidate.STORED_BYTES);
    head.putLong(expiresAt).putLong(nextChange).putInt(count);
    shownCandidates.forEach(candidate -> candidate.write(head));
    hidden.forEach(candidate -> candidate.write(head));
    int contentBytes =
        hidden.stream().mapToInt(candidate -> candidate.getContent().countBytes()).sum();
    var output = new WireWriter(head.capacity() + contentBytes);
    output.appendBytes(ByteSpan.of(head.array()));
    hidden.forEach(candidate -> candidate.getContent().write(output));
    return output.toSpan();
  }

  /** Keeps the newest candidates of each series, sorts them by series, and selects the reserves. */
  private void removeHidden() {
    candidates.sort(BY_SERIES);
    int keptCount = 0;
    // Of the current series: its candidates so far, and those of them that are not recent.
    int rank = 0;
    int settledRank = 0;
    // The time of the last of those that can be shown, once the series has that many.
    long oldestShownTime = Long.MIN_VALUE;
    long oldestSettledTime = Long.MIN_VALUE;
    Candidate previous = null;
    for (int index = 0; index < candidates.size(); index++) {
      Candidate candidate = candidates.get(index);
      if (previous == null
          || candidate.groupHash != previous.groupHash
          || candidate.seriesHash != previous.seriesHash) {
        rank = 0;
        settledRank = 0;
        oldestShownTime = Long.MIN_VALUE;
        oldestSettledTime = Long.MIN_VALUE;
      }
      // A fact that may be as new as a shown one stays, because nothing tells which is right.
      boolean isRecent = recent.mayContain(candidate);
      if (candidate.getLastTime() >= oldestShownTime) {
        candidates.set(keptCount++, candidate);
      } else if (isRecent || candidate.isLatent() || candidate.getLastTime() >= oldestSettledTime) {
        reserves.add(candidate);
      }
      int shownCount = candidate.getRole().getShownCount();
      if (++rank == shownCount) {
        oldestShownTime = candidate.time;
      }
      if (!isRecent && ++settledRank == shownCount) {
        oldestSettledTime = candidate.time;
      }
      previous = candidate;
    }
    candidates.subList(keptCount, candidates.size()).clear();
  }

  /**
   * Lists the groups with something to show, newest first, and adds the rest to {@code unshown}.
   */
  private List<List<Candidate>> listGroups(List<Candidate> unshown) {
    var groups = new ArrayList<List<Candidate>>();
    Supplier<Map<Long, Long>> statementTimes = Suppliers.memoize(this::indexOldestStatementTimes);
    for (int start = 0, end = 0; start < candidates.size(); start = end) {
      boolean hasStatement = false;
      boolean hasFill = false;
      for (;
          end < candidates.size()
              && candidates.get(end).groupHash == candidates.get(start).groupHash;
          end++) {
        Candidate candidate = candidates.get(end);
        if (candidate.getRole() == Role.STATEMENT) {
          hasStatement = true;
          hasFill |= candidate.isFill();
        }
      }
      var shown = new ArrayList<Candidate>(end - start);
      for (int index = start; index < end; index++) {
        Candidate candidate = candidates.get(index);
        boolean isShown =
            switch (candidate.getRole()) {
              case MEASUREMENT, STATEMENT -> true;
              case NEGATION ->
                  candidate.getLastTime()
                      >= statementTimes.get().getOrDefault(candidate.codeHash, Long.MAX_VALUE);
              case EXPIRED_FILL -> hasStatement && !hasFill;
            };
        (isShown ? shown : unshown).add(candidate);
      }
      if (!shown.isEmpty()) {
        shown.sort(NEWEST_FIRST);
        groups.add(shown);
      }
    }
    groups.sort((first, second) -> NEWEST_FIRST.compare(first.getFirst(), second.getFirst()));
    return groups;
  }

  /**
   * Returns the earliest {@link Candidate#contestedFrom} of the statements by {@link
   * Candidate#codeHash}.
   */
  private Map<Long, Long> indexOldestStatementTimes() {
    return candidates.stream()
        .filter(candidate -> candidate.getRole() == Role.STATEMENT)
        .collect(
            Collectors.toMap(
                candidate -> candidate.codeHash, candidate -> candidate.contestedFrom, Math::min));
  }
}
