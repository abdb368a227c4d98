package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.SourceZones;
import com.cireda.ledger.core.service.identity.MergedIds;
import com.cireda.ledger.core.service.legacy.EarlierReleases;
import com.cireda.ledger.core.timeline.RecordKey;
import com.google.common.collect.Streams;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the rule of {@link MergedPatients} to the versions of a claim that were stored before
 * their source merged their patients.
 */
public final class MergedClaims {
  private MergedClaims() {}

  /**
   * Returns the records and prefixes of {@code patientId} and its merged ids that another of these
   * ids also has.
   */
  public static List<RecordKey> listSharedRecords(
      Snapshot snapshot, String sourceId, String patientId) {
    var patientIds =
        new HashSet<>(
            MergedIds.listIds(
                snapshot,
                Fact.newBuilder().setSourceId(sourceId).setPatientId(patientId).build(),
                Long.MAX_VALUE));
    if (patientIds.isEmpty()) {
      return List.of();
    }
    patientIds.add(patientId);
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
    entries.selectRecords(records.stream().map(RecordKey::recordId).toList(), List.of());
    List<Fact> latestVersions =
        records.stream()
            .flatMap(record ->
                entries.readRecords(List.of(record)).stream()
                    .max(Comparator.comparingLong(Fact::getRevision))
                    .stream())
            .filter(version -> version.getStatus() != Fact.Status.REASSIGNED)
            .toList();
    List<Fact> withdrawals =
        new MergedPatients(snapshot, entries).listClaimWithdrawals(latestVersions);
    // A withdrawal moves no claim, but it closes the claim's dispute.
    var zones = new SourceZones(snapshot, sourceId);
    var _ =
        ClaimMoves.listWithdrawals(
            withdrawals, entries, new EarlierReleases(snapshot, sourceId, zones), zones, proposal);
    entries.proposeChanges();
    return withdrawals.stream().map(RecordDirectory::removeFiling).toList();
  }
}
