package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Delivery;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.TieLog;
import com.cireda.ledger.model.TieLog.Action;
import com.cireda.ledger.model.TieLog.Transaction;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.TiedTransactions;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps the transactions of a record that share one time in a {@link TieLog}, and stores what
 * {@link TiedTransactions} derives. A record gets a log with its second such transaction.
 */
public final class TieLogs {
  static final int ORIGINAL_RANK = 1;

  /** No source can send a control character, so no record has such an id. */
  private static final String KEY_PREFIX = "\u0016";

  /** Each batch folds the whole log. Past this, the log starts again from the stored revisions. */
  private static final int MAX_TRANSACTION_COUNT = 200;

  private static final int ADJUSTMENT_RANK = 2;

  private final RecordEntries entries;
  private final Proposal proposal;
  private final boolean isClaimsSource;
  private final Snapshot snapshot;

  public TieLogs(
      Snapshot snapshot, RecordEntries entries, Proposal proposal, boolean isClaimsSource) {
    this.snapshot = snapshot;
    this.entries = entries;
    this.proposal = proposal;
    this.isClaimsSource = isClaimsSource;
  }

  /** A replayed row is out of its delivery's order, so {@link RevisionTies} compares it. */
  static boolean isTransaction(Fact row) {
    Filing filing = row.getFiling();
    return filing.getTieRule() == Filing.TieRule.TRANSACTION
        && filing.hasDelivery()
        && filing.getReplayedAt() == 0
        && filing.getTiePrefix().isEmpty()
        && !row.getPrefix();
  }

  static boolean isChange(Fact row) {
    return isTransaction(row) && row.getRevision() - row.getFiling().getTieFrom() > ORIGINAL_RANK;
  }

  /**
   * Returns {@code rows} with the revisions that their transactions lead to.
   *
   * @param mayHaveTie whether the record of a row may have another stored revision in its tie
   */
  List<Fact> orderTransactions(List<Fact> rows, Predicate<Fact> mayHaveTie) {
    ListMultimap<String, Fact> rowsByKey =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    rows.stream().filter(TieLogs::isTransaction).forEach(row -> rowsByKey.put(formatKey(row), row));
    Multimaps.asMap(rowsByKey)
        .values()
        .removeIf(record -> record.size() == 1 && !mayHaveTie.test(record.getFirst()));
    if (rowsByKey.isEmpty()) {
      return rows;
    }
    entries.loadEntries(List.copyOf(rowsByKey.keySet()));
    entries.selectRecords(rowsByKey.values().stream().map(Fact::getRecordId).toList(), List.of());

    var result = new ArrayList<Fact>(rows.size());
    for (Fact row : rows) {
      List<Fact> record = isTransaction(row) ? rowsByKey.get(formatKey(row)) : List.of();
      if (record.isEmpty()) {
        result.add(row);
      } else if (row.equals(record.getLast())) {
        result.addAll(orderRecord(record));
      }
    }
    return result;
  }

  /** Takes each run of rows with one time and delivery as one step. */
  private List<Fact> orderRecord(List<Fact> rows) {
    Fact first = rows.getFirst();
    List<Fact> stored =
        isClaimsSource
            ? entries.readRecords(List.of(RecordKey.of(first)))
            : entries.readRevisions(List.of(first.getRecordId()));
    var revisions = new ArrayList<>(stored);
    rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> row.getFiling().getTieFrom(), LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(tied -> revisions.addAll(addTransactions(tied, List.copyOf(revisions))));
    return revisions.subList(stored.size(), revisions.size());
  }

  /** Returns the revisions that {@code rows}, which have one time, add to {@code revisions}. */
  private List<Fact> addTransactions(List<Fact> rows, List<Fact> revisions) {
    entries.countComparedRevisions(revisions.size());
    Fact last = rows.getLast();
    Filing filing = last.getFiling();
    long highest =
        revisions.stream()
            .filter(fact -> fact.getStatus() != Fact.Status.REASSIGNED)
            .mapToLong(Fact::getRevision)
            .max()
            .orElse(-1);
    TieLog stored = entries.getEntry(formatKey(last)).getTieLog();
    // A log may have raised its revisions into those of a later time.
    boolean isCurrent = stored.getStoredRevision() == highest && stored.getTransactionsCount() > 0;
    boolean isSuperseded =
        isCurrent
            ? stored.getTieFrom() > filing.getTieFrom()
            : highest >= filing.getTieTo() && !hasOutgrownTie(rows, revisions, highest);
    if (isSuperseded) {
      return rows;
    }
    TieLog before;
    if (isCurrent && stored.getTieFrom() < filing.getTieFrom()) {
      before = startLog(filing, revisions, /* tieFrom= */ Long.MAX_VALUE);
    } else if (isCurrent && stored.getTransactionsCount() < MAX_TRANSACTION_COUNT) {
      before = stored;
    } else {
      before = startLog(filing, revisions, filing.getTieFrom());
    }
    TieLog.Builder after = before.toBuilder();
    var known = new HashSet<>(before.getTransactionsList());
    rows.stream().map(TieLogs::toTransaction).filter(known::add).forEach(after::addTransactions);
    boolean hasOneAction =
        after.getTransactionsList().stream().map(Transaction::getAction).distinct().count() == 1;
    if (hasOneAction
        && toTransaction(last).getAction() != Action.ADJUSTMENT
        && highest <= last.getRevision()) {
      // Other content under one revision is the source's own contradiction.
      return rows;
    }
    if (after.getTransactionsCount() == before.getTransactionsCount()) {
      return List.of();
    }

    Set<Long> outcomes = TiedTransactions.listOutcomes(after.build());
    List<Fact> added =
        outcomes.size() == 1
            ? storeOutcome(Iterables.getOnlyElement(outcomes), before, rows, revisions, highest)
            : disputeOutcomes(outcomes, rows, revisions, highest);
    after.setStoredRevision(added.stream().mapToLong(Fact::getRevision).reduce(highest, Math::max));
    entries.putEntry(formatKey(last), RecordHolders.newBuilder().setTieLog(after).build());
    return added;
  }

  /** Releases up to 0.4.0 raised a transaction to the end of its range, and dropped the next. */
  private static boolean hasOutgrownTie(List<Fact> rows, List<Fact> revisions, long highest) {
    return highest == rows.getLast().getFiling().getTieTo()
        && !listVariants(revisions, highest - 1).isEmpty()
        && rows.size() > revisions.size()
        && listVariants(revisions, highest).stream().allMatch(fact -> hasContent(rows, fact));
  }

  /** Stores the other rows too, below the outcome, so that the record's history has them. */
  private static List<Fact> storeOutcome(
      long outcome, TieLog before, List<Fact> rows, List<Fact> revisions, long highest) {
    boolean isUnchanged =
        before.getTransactionsCount() > 0
            && TiedTransactions.listOutcomes(before).equals(Set.of(outcome))
            && (listVariants(revisions, highest).size() == 1
                || rows.stream().allMatch(row -> hasContent(revisions, row)));
    Optional<Fact> winner = isUnchanged ? Optional.empty() : findContent(outcome, rows, revisions);
    var added = new ArrayList<Fact>();
    long floor = highest;
    for (Fact row : rows) {
      if (computeDigest(row) != outcome
          && !hasContent(revisions, row)
          && !hasContent(added, row)
          && (winner.isPresent() || row.getRevision() < highest)) {
        added.add(row);
        floor = Math.max(floor, row.getRevision());
      }
    }
    if (winner.isPresent()) {
      added.add(
          winner.get().toBuilder()
              .setRevision(Math.max(winner.get().getRevision(), floor + 1))
              .build());
    }
    return added;
  }

  /** Keeps each of {@code outcomes} effective beside the record's highest revision. */
  private List<Fact> disputeOutcomes(
      Set<Long> outcomes, List<Fact> rows, List<Fact> revisions, long highest) {
    var added = new ArrayList<Fact>();
    List<Fact> variants = listVariants(revisions, highest);
    if (variants.stream()
        .noneMatch(
            fact -> !UnorderedRows.isReading(fact) && outcomes.contains(computeDigest(fact)))) {
      added.addAll(
          storeOutcome(
              outcomes.iterator().next(), TieLog.getDefaultInstance(), rows, revisions, highest));
      variants = List.of(added.getLast());
    }
    List<Fact> current = variants.stream().filter(fact -> !UnorderedRows.isReading(fact)).toList();
    for (long outcome : outcomes) {
      boolean isCurrent = current.stream().anyMatch(fact -> computeDigest(fact) == outcome);
      // A steward may have kept a reading that this delivery reverses.
      boolean reversesReading =
          outcome == TiedTransactions.WITHDRAWN
              && computeDigest(rows.getLast()) == outcome
              && variants.size() > current.size();
      if (!isCurrent || reversesReading) {
        findContent(outcome, rows, revisions)
            .flatMap(row ->
                UnorderedRows.disputeOrder(
                    row,
                    current,
                    itemId ->
                        reversesReading
                            ? RecordConflicts.findUnresolvedId(snapshot, row.getSourceId(), itemId)
                            : itemId,
                    proposal))
            .ifPresent(added::add);
      }
    }
    return added;
  }

  /** Starts a log with the stored revisions from {@code tieFrom} on, as one delivery. */
  static TieLog startLog(Filing filing, List<Fact> revisions, long tieFrom) {
    TieLog.Builder log = TieLog.newBuilder().setTieFrom(filing.getTieFrom());
    Action previous = Action.CANCELLATION;
    for (Fact fact :
        revisions.stream()
            .filter(fact -> !fact.hasDerivation() && fact.getStatus() != Fact.Status.REASSIGNED)
            .sorted(Comparator.comparingLong(Fact::getRevision))
            .toList()) {
      if (fact.getRevision() < tieFrom) {
        log.setHasEarlierVersion(log.getHasEarlierVersion() || FactContents.isActive(fact));
        continue;
      }
      Action action = getAction(fact.getRevision() - tieFrom);
      if (action == Action.CANCELLATION && FactContents.isActive(fact)) {
        // A raised revision has lost its rank.
        action = previous == Action.CANCELLATION ? Action.ORIGINAL : Action.ADJUSTMENT;
      }
      log.addTransactionsBuilder()
          .setOffset(log.getTransactionsCount())
          .setAction(action)
          .setContentDigest(computeDigest(fact));
      previous = action;
    }
    List<Transaction> all = log.build().getTransactionsList();
    return log.clearTransactions()
        .addAllTransactions(
            Iterables.skip(all, Math.max(0, all.size() - MAX_TRANSACTION_COUNT / 2)))
        .build();
  }

  /** Prefers a row, and gives a stored revision the filing of one. */
  private static Optional<Fact> findContent(long digest, List<Fact> rows, List<Fact> revisions) {
    return rows.reversed().stream()
        .filter(row -> computeDigest(row) == digest)
        .findFirst()
        .or(() ->
            revisions.stream()
                .filter(fact -> !RecordHistory.isResolution(fact) && computeDigest(fact) == digest)
                .findFirst()
                .map(fact ->
                    fact.toBuilder()
                        .clearSystemTime()
                        .clearDerivation()
                        .setFiling(rows.getLast().getFiling())
                        .build()));
  }

  private static List<Fact> listVariants(List<Fact> revisions, long revision) {
    return revisions.stream()
        .filter(fact -> fact.getRevision() == revision && !RecordHistory.isResolution(fact))
        .toList();
  }

  private static boolean hasContent(List<Fact> facts, Fact row) {
    return facts.stream()
        .map(FactContents::getContent)
        .anyMatch(FactContents.getContent(row)::equals);
  }

  static Transaction toTransaction(Fact row) {
    Delivery delivery = row.getFiling().getDelivery();
    return Transaction.newBuilder()
        .setDeliveryHash(Hashing.murmur3_128().hashUnencodedChars(delivery.getId()).asLong())
        .setOffset(delivery.getOffset())
        .setAction(getAction(row.getRevision() - row.getFiling().getTieFrom()))
        .setContentDigest(computeDigest(row))
        .build();
  }

  private static Action getAction(long rank) {
    return rank <= ORIGINAL_RANK
        ? Action.ORIGINAL
        : rank == ADJUSTMENT_RANK ? Action.ADJUSTMENT : Action.CANCELLATION;
  }

  static long computeDigest(Fact fact) {
    return FactContents.isActive(fact)
        ? Hashing.murmur3_128().hashBytes(FactContents.getContent(fact).toByteArray()).asLong()
        : TiedTransactions.WITHDRAWN;
  }

  private String formatKey(Fact row) {
    return KEY_PREFIX + (isClaimsSource ? row.getPatientId() : "") + '\0' + row.getRecordId();
  }
}
