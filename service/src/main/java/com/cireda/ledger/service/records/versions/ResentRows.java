package com.cireda.ledger.service.records.versions;

import static com.cireda.ledger.records.FactContents.getContent;
import static com.cireda.ledger.records.FactContents.isActive;

import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Delivery;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.Relation;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the rows of a file that is imported again. Where arrival orders a record's versions, they
 * would count as a return to its earlier content.
 */
public final class ResentRows {
  /** An archive or a build may give every file one old modification time. */
  private static final long MAX_IMPORT_DELAY_MICROS = TimeUnit.DAYS.toMicros(30);

  /** The FHIR reader gives a version without a time or number a lower revision. */
  private static final long UNDATED_REVISION_LIMIT = (1 << 20) + 4;

  private static final int RANK_COUNT = 4;

  /** The rows of one file for a record or its lines, which are resent together or not at all. */
  private record Group(String deliveryId, String patientId, String prefix) {
    static Group of(Fact row) {
      Relation relation = row.getFiling().getRelation();
      return new Group(
          getDelivery(row).getId(),
          row.getPatientId(),
          relation.getRole() == Relation.Role.LINE
              ? relation.getPrefix()
              : row.getGroupPrefix().isEmpty() ? row.getRecordId() : row.getGroupPrefix());
    }
  }

  private final RecordEntries entries;
  private final EarlierReleases releases;
  private final PossibleRebills rebills;
  private final EarlierTransactions transactions;

  public ResentRows(
      Snapshot snapshot, RecordEntries entries, EarlierReleases releases, Proposal proposal) {
    rebills = new PossibleRebills(snapshot, entries, proposal);
    transactions = new EarlierTransactions(entries, releases, proposal);
    this.entries = entries;
    this.releases = releases;
  }

  /**
   * Returns {@code rows} with {@code resend} set on exactly those that state nothing new, and then
   * the bills that those restore.
   */
  public List<Fact> markRows(List<Fact> rows) {
    List<Fact> candidates = rows.stream().filter(this::mayBeResent).toList();
    if (candidates.isEmpty()) {
      return rows;
    }
    ListMultimap<RecordKey, Fact> stored =
        Multimaps.index(
            entries.readRecords(candidates.stream().map(RecordKey::of).distinct().toList()).stream()
                .filter(fact -> !RecordHistory.isResolution(fact))
                .iterator(),
            RecordKey::of);
    var resent = new LinkedHashMap<Group, List<Fact>>();
    Multimaps.asMap(Multimaps.index(candidates, Group::of))
        .forEach((group, groupRows) -> {
          if (Multimaps.asMap(Multimaps.index(groupRows, RecordKey::of)).entrySet().stream()
              .allMatch(record -> isResend(record.getValue(), stored.get(record.getKey())))) {
            resent.put(group, groupRows);
          }
        });
    List<Fact> restored = List.of();
    if (releases.hasEarlierReaders()) {
      restored = transactions.restoreBills(resent.values());
      rebills.updateItems(resent.values(), rows);
    }
    return Stream.concat(
            rows.stream()
                .map(row ->
                    mayBeResent(row) ? setResend(row, resent.containsKey(Group.of(row))) : row),
            restored.stream())
        .toList();
  }

  /** Returns the result of {@link #markRows} without the rows that it marked. */
  public static List<Fact> removeMarked(List<Fact> rows) {
    return rows.stream().filter(row -> !getDelivery(row).getResend()).toList();
  }

  private boolean mayBeResent(Fact row) {
    return getDelivery(row).getResend()
        || releases.predatesReaders(getDelivery(row).getWrittenAt());
  }

  /** A resent row has new content if a resource that it refers to has changed. */
  private boolean isResend(List<Fact> rows, List<Fact> stored) {
    entries.countComparedRevisions(rows.size() * stored.size());
    Predicate<Fact> isStored = row -> stored.stream().anyMatch(fact -> hasRow(fact, row));
    return rows.stream()
            .allMatch(row -> getDelivery(row).getResend() && (!isActive(row) || isStored.test(row)))
        || isEarlierImport(rows, stored);
  }

  /**
   * Releases 0.3.0 and 0.4.0 recorded no file. One is among theirs if they stored all of its rows,
   * in its order, and it was written before the record's last revision arrived.
   */
  private boolean isEarlierImport(List<Fact> rows, List<Fact> stored) {
    List<Fact> history =
        stored.stream()
            // A reading that an earlier file has restored does not make the later files new input.
            .filter(fact ->
                !UnorderedRows.isReading(fact) || releases.predatesReaders(fact.getSystemTime()))
            .sorted(
                Comparator.comparingLong(Fact::getSystemTime).thenComparingLong(Fact::getRevision))
            .toList();
    long writtenAt = getDelivery(rows.getFirst()).getWrittenAt();
    if (history.isEmpty()
        || releases.isFromEarlierRelease(history.getFirst())
        || !releases.predatesReaders(history.getLast().getSystemTime())
        || writtenAt > history.getLast().getSystemTime()
        || writtenAt < history.getFirst().getSystemTime() - MAX_IMPORT_DELAY_MICROS) {
      return false;
    }
    long highest = history.stream().mapToLong(Fact::getRevision).max().orElseThrow();
    List<Fact> sent = rows.stream().filter(row -> !isUnorderedDraft(row, highest)).toList();
    int index = 0;
    for (Fact fact : history) {
      // The present reading of the latest revision must still replace the earlier one.
      while (index < sent.size()
          && (hasRow(fact, sent.get(index))
              || (fact.getRevision() < highest
                  && fact.getRevision() >= sent.get(index).getRevision()
                  && releases.isEarlierReading(fact, sent.get(index))))) {
        index++;
      }
    }
    return index == sent.size();
  }

  /** Those releases stored no version without a fact. Only a time or number could order it. */
  private static boolean isUnorderedDraft(Fact row, long highestRevision) {
    return !isActive(row)
        && row.getFiling().hasOrder()
        && !row.getFiling().hasClock()
        && row.getFiling().getOrder().getCounter() == 0
        && row.getRevision() % RANK_COUNT == 0
        && (row.getRevision() == 0 || highestRevision < UNDATED_REVISION_LIMIT);
  }

  /** Equal content with a lower revision has an earlier time or mapping version. */
  private static boolean hasRow(Fact stored, Fact row) {
    Filing filing = row.getFiling();
    return stored.getStatus() == row.getStatus()
        && stored.getRevision()
            >= (filing.getTieTo() == 0 ? row.getRevision() : filing.getTieFrom())
        && getContent(stored).equals(getContent(row));
  }

  private static Fact setResend(Fact row, boolean isResend) {
    Fact.Builder marked = row.toBuilder();
    marked.getFilingBuilder().getDeliveryBuilder().setResend(isResend);
    return marked.build();
  }

  private static Delivery getDelivery(Fact row) {
    return row.getFiling().getDelivery();
  }
}
