package com.cireda.ledger.service.records.claims;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.service.identity.MergedIds;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies {@link MergedClaimComparer} to the versions of a claim that were stored before their
 * source merged their patients.
 */
public final class MergedClaims {
  private MergedClaims() {}

  /**
   * Returns the records and prefixes of {@code patientId} and its merged ids that another of these
   * ids also has.
   */
  public static List<RecordKey> listSharedRecords(
      Snapshot snapshot, String sourceId, String patientId) {
    Set<String> patientIds = listMergedIds(snapshot, sourceId, patientId);
    if (patientIds.size() == 1) {
      return List.of();
    }
    record StoredId(RecordKey key, boolean isPrefix) {}
    List<StoredId> storedIds =
        snapshot.readChart(
            snapshot.getHolder(sourceId, patientId),
            chart ->
                Streams.stream(chart.parseBlocks(snapshot.asOf()))
                    .flatMap(block -> block.getFactsList().stream())
                    .filter(fact ->
                        fact.getSourceId().equals(sourceId)
                            && patientIds.contains(fact.getPatientId())
                            && fact.getQuarantineId().isEmpty())
                    .map(fact -> new StoredId(RecordKey.of(fact), fact.getPrefix()))
                    .distinct()
                    .toList());
    Map<String, NavigableSet<String>> recordIdsByPatientId =
        storedIds.stream()
            .map(StoredId::key)
            .collect(
                Collectors.groupingBy(
                    RecordKey::patientId,
                    Collectors.mapping(
                        RecordKey::recordId, Collectors.toCollection(TreeSet::new))));
    return storedIds.stream()
        .filter(stored ->
            recordIdsByPatientId.entrySet().stream()
                .filter(other -> !other.getKey().equals(stored.key().patientId()))
                .flatMap(
                    other -> Stream.ofNullable(other.getValue().ceiling(stored.key().recordId())))
                .anyMatch(id ->
                    stored.isPrefix()
                        ? id.startsWith(stored.key().recordId())
                        : id.equals(stored.key().recordId())))
        .map(StoredId::key)
        .distinct()
        .toList();
  }

  /**
   * Adds the directory's updates to {@code proposal}; returns the withdrawals that {@code records},
   * which are of one source, still need.
   */
  public static List<Fact> listWithdrawals(
      Snapshot snapshot, List<RecordKey> records, Proposal proposal) {
    String sourceId = records.getFirst().sourceId();
    var entries = new RecordEntries(snapshot, sourceId, proposal);
    List<Fact> derived =
        new MergedClaimComparer(snapshot, sourceId, entries, proposal)
            .compareClaims(records, List.of());
    entries.proposeChanges();
    return derived;
  }

  /** Returns {@code patientId} and the ids that its source has merged with it, sorted. */
  public static Set<String> listMergedIds(Snapshot snapshot, String sourceId, String patientId) {
    List<String> otherIds =
        MergedIds.listIds(
            snapshot,
            Fact.newBuilder().setSourceId(sourceId).setPatientId(patientId).build(),
            Long.MAX_VALUE);
    return otherIds.isEmpty()
        ? Set.of(patientId)
        : ImmutableSortedSet.<String>naturalOrder().add(patientId).addAll(otherIds).build();
  }
}
