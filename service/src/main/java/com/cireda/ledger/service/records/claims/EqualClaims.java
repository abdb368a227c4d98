package com.cireda.ledger.service.records.claims;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;

/**
 * Indexes by id and content the claims whose id three or more patients use. An adjustment without
 * an original may correct the patient of any equal claim, so each is disputed.
 */
final class EqualClaims {
  /** In {@code instance}, sentAt is a revision. {@code row} is any row with the claim's id. */
  private record Version(String entryId, Fact row, RecordInstance instance) {}

  private final Snapshot snapshot;
  private final RecordEntries entries;
  private final Proposal proposal;
  private final List<Version> versions = new ArrayList<>();

  EqualClaims(Snapshot snapshot, RecordEntries entries, Proposal proposal) {
    this.snapshot = snapshot;
    this.entries = entries;
    this.proposal = proposal;
  }

  void addVersion(Fact row, RecordInstance instance) {
    versions.add(
        new Version(ClaimMoves.formatKey(row) + '\0' + instance.getContentDigest(), row, instance));
  }

  /** Saves and compares the added versions. {@code batch} has the arriving rows by patient id. */
  void disputeClaims(Supplier<ListMultimap<String, Fact>> batch) {
    entries.loadEntries(versions.stream().map(Version::entryId).toList());
    var changed = new LinkedHashMap<String, Fact>();
    for (Version version : versions) {
      RecordHolders known = entries.getEntry(version.entryId());
      if (!known.getInstancesList().contains(version.instance())) {
        // An adjustment more likely concerns a recent claim, so a full entry drops its oldest.
        RecordHolders.Builder updated = known.toBuilder().addInstances(version.instance());
        if (updated.getInstancesCount() > RecordLimits.MAX_REPORT_COUNT) {
          updated.removeInstances(0);
        }
        entries.putEntry(version.entryId(), updated.build());
        changed.put(version.entryId(), version.row());
      }
    }
    changed.forEach((entryId, row) -> {
      List<RecordInstance> equal = entries.getEntry(entryId).getInstancesList();
      for (RecordInstance adjustment : equal) {
        if (adjustment.getRole() == RecordInstance.Role.CORRECTION) {
          disputeEarlierClaims(
              row.toBuilder()
                  .setPatientId(adjustment.getPatientId())
                  .setRevision(adjustment.getSentAt())
                  .build(),
              equal,
              batch);
        }
      }
    });
  }

  private void disputeEarlierClaims(
      Fact adjustment, List<RecordInstance> equal, Supplier<ListMultimap<String, Fact>> batch) {
    List<String> patientIds =
        equal.stream()
            .filter(other ->
                other.getSentAt() < adjustment.getRevision()
                    && !other.getPatientId().equals(adjustment.getPatientId()))
            .map(RecordInstance::getPatientId)
            .distinct()
            .toList();
    var key =
        new RecordKey(
            adjustment.getSourceId(), adjustment.getPatientId(), ClaimMoves.getClaimId(adjustment));
    if (!patientIds.isEmpty()
        && ClaimHistory.read(key, !adjustment.getGroupPrefix().isEmpty(), entries, batch.get())
            .facts()
            .stream()
            .allMatch(own -> own.getRevision() >= adjustment.getRevision())) {
      for (String patientId : patientIds) {
        RecordConflicts.disputeDuplicates(
            snapshot, ClaimMoves.ITEM_ID_PREFIX, adjustment, patientId, key.recordId(), proposal);
      }
    }
  }
}
