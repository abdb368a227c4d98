package com.cireda.ledger.service.records.relations;

import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.ClaimAlias;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads the lines of a claim that a replacement names, and undoes their retraction. */
final class ReplacedClaims {
  /** An adjustment may correct a date by this much. Another fill of a prescription is further. */
  private static final long MAX_DATE_CORRECTION_MICROS = TimeUnit.DAYS.toMicros(7);

  private final String sourceId;
  private final RecordEntries entries;

  /** The rows of the batch so far, to which the restored lines are added. */
  private final List<Fact> batch;

  private final ListMultimap<String, Fact> batchByPatientId = ArrayListMultimap.create();
  private int indexedCount;

  ReplacedClaims(String sourceId, RecordEntries entries, List<Fact> batch) {
    this.sourceId = sourceId;
    this.entries = entries;
    this.batch = batch;
  }

  /** Whether {@code claim} has lines, and none near {@code time}. */
  boolean hasOtherDate(ClaimAlias claim, long time) {
    List<Fact> lines = listRevisions(claim).stream().filter(FactContents::isActive).toList();
    return !lines.isEmpty()
        && lines.stream()
            .allMatch(line -> Math.abs(line.getValidFrom() - time) > MAX_DATE_CORRECTION_MICROS);
  }

  /**
   * Restores, as disputed readings, the lines of {@code claim} that only the prefix retractions of
   * {@code replacement} withdraw. Those are above the claim's own revisions.
   */
  void restoreLines(String alias, ClaimAlias claim, ClaimAlias replacement) {
    List<Fact> revisions = listRevisions(claim);
    List<Fact> prefixes = revisions.stream().filter(Fact::getPrefix).toList();
    long revision = prefixes.stream().mapToLong(Fact::getRevision).max().orElse(-1);
    if (alias.equals(claim.getPrefix())) {
      // The reader's own retraction may still follow in the batch.
      revision = Math.max(revision, replacement.getReplacementRevision());
    }
    if (revision <= claim.getRevision() || revision > replacement.getReplacementRevision()) {
      return;
    }
    long ownRevision =
        prefixes.stream()
            .mapToLong(Fact::getRevision)
            .filter(other -> other <= claim.getRevision())
            .max()
            .orElse(-1);
    for (Collection<Fact> line :
        Multimaps.index(Iterables.filter(revisions, fact -> !fact.getPrefix()), Fact::getRecordId)
            .asMap()
            .values()) {
      long latest = line.stream().mapToLong(Fact::getRevision).max().orElseThrow();
      if (ownRevision <= latest
          && latest < revision
          && line.stream().noneMatch(RecordHistory::isResolution)) {
        for (Fact fact : line) {
          if (fact.getRevision() == latest && FactContents.isActive(fact)) {
            batch.add(
                UnorderedRows.createReading(
                    fact.toBuilder().clearSystemTime().clearFormerReading().build(), revision));
          }
        }
      }
    }
  }

  private List<Fact> listRevisions(ClaimAlias claim) {
    var revisions = new ArrayList<Fact>();
    for (String prefix : RelatedIds.listStoredForms(claim.getNamespace(), claim.getPrefix())) {
      revisions.addAll(entries.readPrefix(new RecordKey(sourceId, claim.getPatientId(), prefix)));
    }
    batch
        .subList(indexedCount, batch.size())
        .forEach(row -> batchByPatientId.put(row.getPatientId(), row));
    indexedCount = batch.size();
    List<Fact> rows = batchByPatientId.get(claim.getPatientId());
    entries.countComparedRevisions(rows.size());
    rows.stream()
        .filter(row -> row.getRecordId().startsWith(claim.getPrefix()))
        .forEach(revisions::add);
    return revisions;
  }
}
