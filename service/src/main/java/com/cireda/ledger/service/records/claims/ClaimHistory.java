package com.cireda.ledger.service.records.claims;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.Derivations;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The stored and arriving facts of one claim id under one patient id. */
record ClaimHistory(List<Fact> facts) {
  /** {@code batch} has the arriving rows by patient id. */
  static ClaimHistory read(
      RecordKey key, boolean isPrefix, RecordEntries entries, ListMultimap<String, Fact> batch) {
    List<Fact> stored = isPrefix ? entries.readPrefix(key) : entries.readRecords(List.of(key));
    return new ClaimHistory(
        Stream.concat(
                stored.stream(),
                batch.get(key.patientId()).stream()
                    .filter(row ->
                        isPrefix
                            ? row.getRecordId().startsWith(key.recordId())
                            : row.getRecordId().equals(key.recordId())))
            .toList());
  }

  /** Returns what the source sent, in the order of revisions. */
  List<Fact> listSent() {
    return facts.stream()
        .filter(fact ->
            fact.getStatus() != Fact.Status.REASSIGNED
                && (!fact.hasDerivation() || UnorderedRows.isReading(fact)))
        .sorted(Comparator.comparingLong(Fact::getRevision))
        .toList();
  }

  List<Fact> listFirstVersion() {
    List<Fact> sent = listSent();
    return sent.stream()
        .takeWhile(fact -> fact.getRevision() == sent.getFirst().getRevision())
        .toList();
  }

  /** Returns the facts that would be effective if the ledger had withdrawn none. */
  List<Fact> listCurrent() {
    var current = new ArrayList<Fact>();
    var revisionsById = new HashMap<String, Long>();
    List<Fact> sent = listSent();
    long prefixRevision =
        sent.stream().filter(Fact::getPrefix).mapToLong(Fact::getRevision).max().orElse(0);
    for (Fact fact : sent.reversed()) {
      if (revisionsById.computeIfAbsent(fact.getRecordId(), _ -> fact.getRevision())
              == fact.getRevision()
          && fact.getRevision() >= prefixRevision
          && FactContents.isActive(fact)) {
        current.add(fact);
      }
    }
    return current;
  }

  /**
   * Returns the latest withdrawal for another patient id, if it outranks everything that was sent.
   */
  Optional<Fact> findWithdrawal() {
    long sentRevision = listSent().getLast().getRevision();
    return facts.stream()
        .filter(
            fact -> fact.getStatus() == Fact.Status.REASSIGNED && fact.getRevision() > sentRevision)
        .max(Comparator.comparingLong(Fact::getRevision));
  }

  /** Returns the facts that undo the claim's withdrawal by {@code cause}, unless it is undone. */
  List<Fact> listRestorations(Fact cause) {
    if (facts.stream()
        .anyMatch(
            fact -> fact.getRevision() == cause.getRevision() && FactContents.isActive(fact))) {
      return List.of();
    }
    return listCurrent().stream()
        .map(fact ->
            FactContents.removeFiling(fact).toBuilder()
                .clearSystemTime()
                .setRevision(cause.getRevision())
                .setDerivation(Derivations.of(Derivation.Kind.RESTORATION, cause))
                .build())
        .distinct()
        .toList();
  }

  /** Whether a revision is arriving that is not stored yet. */
  boolean hasNewRevision() {
    Set<Long> storedRevisions =
        facts.stream()
            .filter(fact -> fact.getSystemTime() != 0)
            .map(Fact::getRevision)
            .collect(Collectors.toSet());
    return facts.stream().anyMatch(fact -> !storedRevisions.contains(fact.getRevision()));
  }
}
