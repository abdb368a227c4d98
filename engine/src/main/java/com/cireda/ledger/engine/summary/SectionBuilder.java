package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.storage.ByteSpan;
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
 * candidates, and those that a later fact can reveal.
 */
final class SectionBuilder {
  private static final int MAX_ITEM_COUNT = 100;
  private static final int MAX_BYTES = 32 << 10;

  /** Bounds the memory for a streamed chart. Further candidates count as omitted. */
  private static final int MAX_CANDIDATE_COUNT = 20_000;

  /** With more candidates than this, only the shown ones are encoded. */
  private static final int MAX_EXTENSIBLE_COUNT = 1000;

  /**
   * The two times of expiry, whether it is incomplete, and the counts of shown and omitted items.
   */
  private static final int HEADER_BYTES = 2 * Long.BYTES + 2 + Integer.BYTES;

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

  private final RecentRecords recent;
  private int droppedCount;
  private boolean isIncomplete;

  /** Continues {@code section}, which is empty, or was encoded by an extensible builder. */
  SectionBuilder(ByteSpan section, RecentRecords recent) {
    this.recent = recent;
    if (section.getLength() > 0) {
      ByteBuffer input = ByteBuffer.wrap(section.data(), section.start(), section.getLength());
      isIncomplete = input.get(section.start() + 2 * Long.BYTES) != 0;
      for (input.position(section.start() + HEADER_BYTES); input.hasRemaining(); ) {
        candidates.add(new Candidate(input));
      }
    }
  }

  static ChartSummary.Section decodeSection(ByteSpan section) {
    if (section.getLength() == 0) {
      return new ChartSummary.Section(List.of(), 0, false);
    }
    ByteBuffer input = ByteBuffer.wrap(section.data(), section.start(), section.getLength());
    boolean isIncomplete = input.position(section.start() + 2 * Long.BYTES).get() != 0;
    int shownCount = input.get();
    int omittedCount = input.getInt();
    var items = new ArrayList<ChartSummary.Item>(shownCount);
    while (items.size() < shownCount) {
      items.add(Candidate.readItem(input));
    }
    return new ChartSummary.Section(items, omittedCount, isIncomplete);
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
    return section.getLength() == 0
        ? Long.MAX_VALUE
        : ByteBuffer.wrap(section.data()).getLong(section.start() + offset);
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

  /** Whether the encoded section has every candidate. Call it after {@link #encodeSection}. */
  boolean isExtensible() {
    return droppedCount == 0 && candidates.size() + reserves.size() <= MAX_EXTENSIBLE_COUNT;
  }

  /** Takes every group's newest fact before any group's second. */
  ByteSpan encodeSection(Consumer<Candidate> factEncoder) {
    removeHidden();
    var unshown = new ArrayList<Candidate>();
    List<List<Candidate>> groups = listGroups(unshown);
    int[] shownCounts = new int[groups.size()];
    int totalCount = candidates.size() - unshown.size();
    int shownCount = 0;
    int plainBytes = 0;
    int storedBytes = HEADER_BYTES;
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
          storedBytes += candidate.measureStoredBytes();
          shownCounts[group]++;
          shownCount++;
        }
      }
    }
    for (int group = 0; shownCount < totalCount && group < groups.size(); group++) {
      unshown.addAll(groups.get(group).subList(shownCounts[group], groups.get(group).size()));
    }
    unshown.addAll(reserves);
    if (!isExtensible()) {
      unshown.clear();
    }
    for (Candidate candidate : unshown) {
      factEncoder.accept(candidate);
      storedBytes += candidate.measureStoredBytes();
    }

    ByteBuffer output = ByteBuffer.allocate(storedBytes);
    writeExpiries(output);
    output
        .put((byte) (isIncomplete ? 1 : 0))
        .put((byte) shownCount)
        .putInt(droppedCount + totalCount - shownCount);
    for (int group = 0; group < groups.size(); group++) {
      for (int rank = 0; rank < shownCounts[group]; rank++) {
        groups.get(group).get(rank).write(group, output);
      }
    }
    unshown.forEach(candidate -> candidate.write(0, output));
    return ByteSpan.of(output.array());
  }

  /** Only the latent reserves are the same on every path, so the others do not expire the chart. */
  private void writeExpiries(ByteBuffer output) {
    long expiresAt = Long.MAX_VALUE;
    for (Candidate candidate : candidates) {
      expiresAt = Math.min(expiresAt, candidate.nextChange);
    }
    long nextChange = expiresAt;
    for (Candidate reserve : reserves) {
      expiresAt = reserve.isLatent() ? Math.min(expiresAt, reserve.nextChange) : expiresAt;
      nextChange = Math.min(nextChange, reserve.nextChange);
    }
    output.putLong(expiresAt).putLong(nextChange);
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
