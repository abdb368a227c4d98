package com.cireda.ledger.service.records.legacy;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Restores what releases up to 0.4.0 withdrew for a cancellation of another draw, or for a rejected
 * claim. They stored neither its time nor its outcome, so only its resend shows the error.
 */
public final class EarlierWithdrawals {
  private final RecordEntries entries;
  private final Proposal proposal;
  private final EarlierReleases releases;
  private final Set<Fact> restored = new HashSet<>();

  public EarlierWithdrawals(EarlierReleases releases, RecordEntries entries, Proposal proposal) {
    this.entries = entries;
    this.proposal = proposal;
    this.releases = releases;
  }

  /** Returns the readings that restore {@code recordId}, which {@code cancellation} spares. */
  public List<Fact> restoreResult(String recordId, Fact cancellation) {
    if (!releases.hasEarlierReaders()) {
      return List.of();
    }
    entries.loadEntries(List.of(recordId));
    return restoreRecord(
        entries.readRevisions(List.of(recordId, cancellation.getRecordId())),
        cancellation.getRevision());
  }

  /** Returns the readings that restore the lines of {@code claim}, if {@code revision} hid them. */
  public List<Fact> restoreClaim(RecordKey claim, long revision) {
    if (!releases.hasEarlierReaders()) {
      return List.of();
    }
    List<Fact> stored = entries.readPrefix(claim);
    List<Fact> prefixes = stored.stream().filter(Fact::getPrefix).toList();
    return Multimaps.index(Iterables.filter(stored, fact -> !fact.getPrefix()), Fact::getRecordId)
        .asMap()
        .values()
        .stream()
        .filter(line -> line.stream().allMatch(fact -> fact.getRevision() < revision))
        .flatMap(line ->
            restoreRecord(Stream.concat(line.stream(), prefixes.stream()).toList(), revision)
                .stream())
        .toList();
  }

  /** Restores the latest version if only an earlier release's {@code revision} withdraws it. */
  private List<Fact> restoreRecord(List<Fact> revisions, long revision) {
    long latest =
        revisions.stream()
            .filter(FactContents::isActive)
            .mapToLong(Fact::getRevision)
            .max()
            .orElse(Long.MAX_VALUE);
    List<Fact> withdrawals =
        revisions.stream().filter(fact -> fact.getRevision() > latest).toList();
    if (withdrawals.isEmpty()
        || !withdrawals.stream()
            .allMatch(fact ->
                fact.getRevision() == revision && releases.predatesReaders(fact.getSystemTime()))) {
      return List.of();
    }
    List<Fact> readings =
        revisions.stream()
            .filter(fact -> FactContents.isActive(fact) && fact.getRevision() == latest)
            .map(fact ->
                UnorderedRows.createReading(
                    fact.toBuilder().clearSystemTime().clearFormerReading().build(), revision))
            .filter(restored::add)
            .toList();
    for (Fact reading : readings) {
      RecordConflicts.proposeItem(
          RecordConflicts.createDispute(
                  RecordConflicts.formatItemId(reading),
                  reading,
                  List.of(),
                  List.of(reading.getRecordId()),
                  "was withdrawn by an earlier release for a cancellation or a rejected claim that does not replace it, and is effective again. Keep or withdraw it")
              .setDisputedRevision(revision)
              .build(),
          reading,
          proposal);
    }
    return readings;
  }
}
