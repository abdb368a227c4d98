package com.cireda.ledger.core.summary;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.rules.RuleBundle;
import com.cireda.ledger.core.timeline.RecordKey;
import com.cireda.ledger.core.view.ChartSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Groups the facts of one section, and bounds their number and size. */
final class SectionBuilder {
  /** What a fact says about the subject of its group. */
  enum Role {
    MEASUREMENT,
    STATEMENT,
    /** Shown only beside a statement that is not newer. */
    NEGATION,
    /** Shown only beside statements of which none is a fill. */
    EXPIRED_FILL
  }

  record Candidate(Fact fact, Role role, long time, boolean isFuture, boolean isContradicted) {}

  /**
   * Within a group, only the newest candidates of a series are kept. Under a generic code, only the
   * text names the substance.
   */
  private record SeriesKey(Role role, boolean isFuture, List<Object> content) {
    static SeriesKey of(Candidate candidate) {
      Fact fact = candidate.fact();
      return switch (candidate.role()) {
        case MEASUREMENT, EXPIRED_FILL ->
            new SeriesKey(candidate.role(), candidate.isFuture(), List.of());
        case STATEMENT, NEGATION ->
            new SeriesKey(
                candidate.role(),
                candidate.isFuture(),
                List.of(
                    fact.getSourceId(),
                    fact.getTypeValue(),
                    fact.getCode(),
                    fact.getDisplay().toLowerCase(Locale.ROOT),
                    fact.getValueText(),
                    Set.copyOf(fact.getQualifiersList()),
                    fact.getDirections()));
      };
    }
  }

  private static final int MAX_ITEM_COUNT = 100;
  private static final int MAX_BYTES = 32 << 10;
  private static final int MAX_TEXT_LENGTH = 500;
  private static final int MEASUREMENTS_PER_TEST = 3;

  /** Bounds the memory for a streamed chart. Facts of further series count as omitted. */
  private static final int MAX_SERIES_COUNT = 20_000;

  private static final Comparator<Candidate> NEWEST_FIRST =
      Comparator.comparingLong(Candidate::time)
          .thenComparingLong(candidate -> candidate.fact().getSystemTime())
          .reversed();

  private final Map<String, Map<SeriesKey, List<Candidate>>> seriesByGroup = new LinkedHashMap<>();
  private int seriesCount;
  private int droppedCount;
  private boolean isIncomplete;

  void markIncomplete() {
    isIncomplete = true;
  }

  void addCandidate(String groupKey, Candidate candidate) {
    SeriesKey key = SeriesKey.of(candidate);
    List<Candidate> series = seriesByGroup.getOrDefault(groupKey, Map.of()).get(key);
    if (series == null) {
      if (seriesCount == MAX_SERIES_COUNT) {
        droppedCount++;
        return;
      }
      seriesCount++;
      series = new ArrayList<>(2);
      seriesByGroup.computeIfAbsent(groupKey, _ -> new LinkedHashMap<>()).put(key, series);
    }
    series.addFirst(candidate);
    series.sort(NEWEST_FIRST);
    int keptCount = candidate.role() == Role.MEASUREMENT ? MEASUREMENTS_PER_TEST : 1;
    // Simultaneous facts stay together, because nothing tells which of them is right.
    while (series.size() > keptCount
        && series.getLast().time() < series.get(keptCount - 1).time()) {
      series.removeLast();
    }
    if (series.size() > MAX_ITEM_COUNT) {
      series.removeLast();
      droppedCount++;
    }
  }

  /** Takes every group's newest fact before any group's second. */
  ChartSummary.Section buildSection(Set<RecordKey> disputedKeys, RuleBundle rules) {
    List<List<Candidate>> groups =
        seriesByGroup.values().stream()
            .map(series -> selectShown(series.values()))
            .filter(group -> !group.isEmpty())
            .sorted(Comparator.comparing(List::getFirst, NEWEST_FIRST))
            .toList();
    int totalCount = groups.stream().mapToInt(List::size).sum();
    int maxGroupSize = groups.stream().mapToInt(List::size).max().orElse(0);
    var items = new ArrayList<ChartSummary.Item>();
    int byteCount = 0;
    for (int rank = 0; rank < maxGroupSize; rank++) {
      for (int group = 0;
          group < groups.size() && items.size() < MAX_ITEM_COUNT && byteCount < MAX_BYTES;
          group++) {
        if (rank < groups.get(group).size()) {
          Candidate candidate = groups.get(group).get(rank);
          Fact fact = abridgeFact(candidate.fact(), rules);
          byteCount += fact.getSerializedSize();
          items.add(
              new ChartSummary.Item(
                  fact,
                  group,
                  candidate.isContradicted() || disputedKeys.contains(RecordKey.of(fact))));
        }
      }
    }
    items.sort(Comparator.comparingInt(ChartSummary.Item::group));
    return new ChartSummary.Section(items, droppedCount + totalCount - items.size(), isIncomplete);
  }

  private static List<Candidate> selectShown(Collection<List<Candidate>> series) {
    var candidates = new ArrayList<Candidate>();
    series.forEach(candidates::addAll);
    candidates.sort(NEWEST_FIRST);
    List<Candidate> statements =
        candidates.stream().filter(candidate -> candidate.role() == Role.STATEMENT).toList();
    candidates.removeIf(candidate ->
        switch (candidate.role()) {
          case MEASUREMENT, STATEMENT -> false;
          case NEGATION -> statements.isEmpty() || candidate.time() < statements.getLast().time();
          case EXPIRED_FILL ->
              statements.isEmpty()
                  || statements.stream()
                      .anyMatch(other -> other.fact().getType() == Fact.Type.MEDICATION_DISPENSE);
        });
    return candidates;
  }

  private static Fact abridgeFact(Fact fact, RuleBundle rules) {
    Fact.Builder abridged =
        fact.toBuilder()
            .setCodeName(rules.findCodeName(fact))
            .setDisplay(abridgeText(fact.getDisplay()))
            .setValueText(abridgeText(fact.getValueText()));
    abridged
        .getOtherCodingsBuilderList()
        .forEach(coding -> coding.setDisplay(abridgeText(coding.getDisplay())));
    return abridged.build();
  }

  private static String abridgeText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_TEXT_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_TEXT_LENGTH)) + "…";
  }
}
