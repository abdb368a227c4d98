package com.cireda.ledger.service.records.legacy;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Infers the row that caused a withdrawal which a release before 0.4.0 stored without a derivation.
 * The two have one revision. A copied retraction also has the system time of its original, and is
 * indistinguishable from it.
 */
public final class UnattributedWithdrawals {
  /** A list item's record id contains its patient id, which {@code recordId} omits. */
  private record RevisionKey(String recordId, long revision) {
    static RevisionKey of(Fact fact) {
      return new RevisionKey(
          fact.getRecordId().replace('/' + fact.getPatientId() + '/', "//"), fact.getRevision());
    }
  }

  private final Snapshot snapshot;
  private final BiPredicate<String, String> areSeparated;
  private final long upgradeTime;
  private final ListMultimap<RevisionKey, Fact> rowsByRevision = ArrayListMultimap.create();

  /**
   * {@code timeline} has the facts of one source, and {@code areSeparated} takes two patient ids.
   */
  public UnattributedWithdrawals(
      Snapshot snapshot, Timeline timeline, BiPredicate<String, String> areSeparated) {
    this.snapshot = snapshot;
    this.areSeparated = areSeparated;
    upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_4_WRITES);
    timeline.getRecords().values().stream()
        .flatMap(history -> history.getRevisions().stream())
        .filter(fact -> fact.getSystemTime() < upgradeTime)
        .forEach(fact -> rowsByRevision.put(RevisionKey.of(fact), fact));
  }

  public Optional<Derivation> inferCause(Fact withdrawal) {
    if (withdrawal.getStatus() == Fact.Status.ACTIVE || withdrawal.getSystemTime() >= upgradeTime) {
      return Optional.empty();
    }
    Snapshot then = snapshot.rewindTo(withdrawal.getSystemTime());
    return streamCandidates(withdrawal)
        .filter(row ->
            areSeparated.test(withdrawal.getPatientId(), row.getPatientId())
                && then.hasSameHolder(
                    row.getSourceId(), row.getPatientId(), withdrawal.getPatientId()))
        .findFirst()
        .map(row ->
            Derivation.newBuilder()
                .setPatientId(row.getPatientId())
                .setRecordId(row.getRecordId())
                .setRevision(row.getRevision())
                .build());
  }

  private Stream<Fact> streamCandidates(Fact withdrawal) {
    RevisionKey key = RevisionKey.of(withdrawal);
    Stream<Fact> sameRecord = rowsByRevision.get(key).stream();
    if (withdrawal.getStatus() == Fact.Status.RETRACTED) {
      return sameRecord.filter(row ->
          row.getStatus() == Fact.Status.RETRACTED
              && row.getSystemTime() == withdrawal.getSystemTime());
    }
    return Stream.concat(
        sameRecord,
        IntStream.range(1, key.recordId().length())
            .mapToObj(end -> new RevisionKey(key.recordId().substring(0, end), key.revision()))
            .flatMap(prefix -> rowsByRevision.get(prefix).stream())
            .filter(Fact::getPrefix));
  }
}
