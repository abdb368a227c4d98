package com.cireda.ledger.simulator.checker.model;

import com.cireda.ledger.simulator.checker.rules.Chart;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.wire.Evidence;
import com.cireda.ledger.simulator.checker.wire.Identifier;
import com.cireda.ledger.simulator.checker.wire.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The facts of one group of members over system time. */
public final class FactTimeline {
  /** The most distinct unknown outcomes whose combinations are enumerated. */
  private static final int UNCERTAIN_WRITES_MAX = 5;

  private final Map<RecordKey, List<Row>> rowsByRecord = new HashMap<>();

  /** The records that have a revision that some rule could read. */
  private final List<List<Row>> relevantRecords;

  private final Set<Integer> relevantContentHashes;
  private final Map<Evidence, Fact> relevantFacts = new HashMap<>();

  private record RecordKey(Identifier identifier, String recordId) {}

  public FactTimeline(Catalog catalog, Set<String> memberIds, List<Row> recordedRows) {
    var loadWindow = new Window(Micros.MIN, catalog.loadedAt());
    for (String memberId : memberIds) {
      catalog
          .population()
          .findMemberIndex(memberId)
          .ifPresent(index ->
              catalog
                  .population()
                  .generateFacts(index)
                  .forEach(fact -> addRow(new Row(convertGenerated(fact), loadWindow))));
    }
    recordedRows.forEach(this::addRow);
    relevantRecords =
        rowsByRecord.values().stream()
            .filter(rows -> rows.stream().anyMatch(row -> row.fact().isRelevant()))
            .toList();
    relevantContentHashes =
        relevantRecords.stream()
            .flatMap(List::stream)
            .map(row -> row.fact().hashContent())
            .collect(Collectors.toSet());
    relevantRecords.stream()
        .flatMap(List::stream)
        .map(Row::fact)
        .filter(Fact::isActive)
        .forEach(fact -> relevantFacts.put(fact.toEvidence(), fact));
  }

  /** Returns an active variant of the revision that a conclusion cites. */
  public Fact getFact(Evidence evidence) {
    return Objects.requireNonNull(relevantFacts.get(evidence), evidence::toString);
  }

  /** Whether each of {@code contentHashes} is that of a revision that was sent. */
  public boolean containsAllContent(List<Integer> contentHashes) {
    return relevantContentHashes.containsAll(contentHashes);
  }

  /**
   * Returns the revisions of each finding and each record of {@code identifiers}, refused ones
   * included.
   */
  public Stream<List<Row>> listRecords(Set<Identifier> identifiers) {
    return rowsByRecord.values().stream().filter(rows -> belongsTo(rows, identifiers));
  }

  /** A group with findings has one member. */
  private static boolean belongsTo(List<Row> record, Set<Identifier> identifiers) {
    Fact fact = record.getFirst().fact();
    return fact.isFinding() || identifiers.contains(fact.getIdentifier());
  }

  /** Returns the times at which the input of the rules may change, other than by a finding. */
  public LongStream listChangeTimes() {
    return relevantRecords.stream()
        .flatMap(List::stream)
        .filter(row -> !row.fact().isFinding())
        .flatMapToLong(row -> LongStream.of(row.window().earliest(), row.window().latest()));
  }

  /** Returns every chart that the member could have, or none if there are too many. */
  public List<Chart> listCharts(MemberState member, long time) {
    List<List<Row>> records =
        relevantRecords.stream().filter(rows -> belongsTo(rows, member.identifiers())).toList();
    // Rows with equal windows may come from different attempts, so each row is a separate choice.
    List<Row> uncertain =
        records.stream()
            .flatMap(List::stream)
            .filter(row -> row.window().isPossibleAt(time) && !row.window().isCertainAt(time))
            .toList();
    if (uncertain.size() > UNCERTAIN_WRITES_MAX) {
      return List.of();
    }
    List<Chart> charts = new ArrayList<>();
    for (int mask = 0; mask < 1 << uncertain.size(); mask++) {
      int committed = mask;
      Map<Fact, Long> arrivalTimes = new HashMap<>();
      for (List<Row> rows : records) {
        for (Row row :
            selectEffective(
                rows,
                row ->
                    row.window().isCertainAt(time)
                        || (uncertain.contains(row)
                            && (committed >> uncertain.indexOf(row) & 1) == 1))) {
          arrivalTimes.put(row.fact(), row.window().latest());
        }
      }
      charts.add(new Chart(member.demographics(), arrivalTimes));
    }
    return charts;
  }

  /** Returns the active variants of the highest known revision of one record. */
  public static List<Row> selectEffective(List<Row> revisions, Predicate<Row> isKnown) {
    List<Row> known = revisions.stream().filter(isKnown).toList();
    long highest = known.stream().mapToLong(row -> row.fact().revision()).max().orElse(-1);
    return known.stream()
        .filter(row -> row.fact().revision() == highest && row.fact().isActive())
        .toList();
  }

  private void addRow(Row row) {
    List<Row> rows =
        rowsByRecord.computeIfAbsent(
            new RecordKey(row.fact().getIdentifier(), row.fact().recordId()),
            _ -> new ArrayList<>(1));
    for (int index = 0; index < rows.size(); index++) {
      if (rows.get(index).fact().equals(row.fact())) {
        rows.set(index, new Row(row.fact(), rows.get(index).window().selectFirst(row.window())));
        return;
      }
    }
    rows.add(row);
  }

  public static Fact convertGenerated(com.cireda.ledger.simulator.population.Fact fact) {
    var concept = fact.concept();
    long validFrom = Micros.of(fact.validFrom());
    long validTo = fact.validTo() == null ? Micros.NEVER : Micros.of(fact.validTo());
    return new Fact(
        fact.sourceId(),
        fact.patientId(),
        fact.recordId(),
        fact.revision(),
        Fact.ACTIVE,
        concept.type(),
        concept.system(),
        concept.code(),
        fact.value(),
        null,
        Objects.requireNonNullElse(concept.unit(), ""),
        "=",
        validFrom,
        validFrom,
        null,
        validTo,
        validTo,
        fact.daysSupply(),
        false,
        List.of(),
        "");
  }
}
