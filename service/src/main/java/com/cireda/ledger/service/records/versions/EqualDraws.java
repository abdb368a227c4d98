package com.cireda.ledger.service.records.versions;

import static com.cireda.ledger.records.versions.InstanceMatcher.select;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.transaction.Proposal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Separates the draws that had one value, and so one record, once a change names one of them. */
final class EqualDraws {
  private final RecordEntries entries;
  private final Proposal proposal;

  /** The batch's rows so far, to which the moved draws are added. */
  private final List<Fact> result;

  EqualDraws(RecordEntries entries, Proposal proposal, List<Fact> result) {
    this.entries = entries;
    this.proposal = proposal;
    this.result = result;
  }

  /**
   * Finals with one value and several times are stored as one record, which {@code instances}
   * describe. They may be separate draws, so the first {@code correction} of the value at one time
   * moves the others to disputed records.
   */
  void separateEqualDraws(
      Fact row, String baseId, RecordInstance correction, List<RecordInstance> instances) {
    List<RecordInstance> finals = select(instances, known -> known.getRole() != Role.PROVISIONAL);
    List<RecordInstance> draws = select(finals, known -> known.getTime() != correction.getTime());
    if (draws.isEmpty()
        || correction.getContentDigest() == 0
        || !correction.getId().isEmpty()
        || finals.stream()
            .noneMatch(known ->
                known.getTime() == correction.getTime()
                    && known.getContentDigest() != correction.getContentDigest())
        || !finals.stream()
            .allMatch(known ->
                known.getRole() == Role.ORIGINAL
                    && known.getPatientId().equals(row.getPatientId())
                    && known.getSentAt() != 0
                    && known.getSentAt() < correction.getSentAt())) {
      return;
    }
    List<Fact> versions = listVersions(row);
    if (!versions.stream().allMatch(FactContents::isActive)) {
      return;
    }
    var recordIds = new LinkedHashSet<>(List.of(row.getRecordId()));
    recordIds.addAll(moveDraws(row, baseId, draws, versions));
    if (recordIds.size() > 1) {
      RecordConflicts.proposeItem(
          RecordConflicts.createDispute(
                  RecordConflicts.formatItemId(row),
                  row,
                  List.of(),
                  recordIds.stream().limit(RecordLimits.MAX_REPORT_COUNT).toList(),
                  "was sent with one value and several times, and corrected for one time, so all are effective. If it is one result, keep the correction")
              .setDisputesDuplicates(true)
              .build(),
          row,
          proposal);
    }
  }

  /**
   * As {@link #separateEqualDraws}, for the draws at whose time the record of {@code row} has no
   * deletion. The row may be a deletion, or a final that arrives after one.
   */
  void separateUndeletedDraws(Fact row, String baseId, String suffix) {
    List<RecordInstance> instances =
        select(
            entries.getEntry(baseId).getInstancesList(),
            known -> known.getStoredSuffix().equals(suffix) && known.getRole() != Role.PROVISIONAL);
    List<RecordInstance> deletions = select(instances, known -> known.getContentDigest() == 0);
    List<RecordInstance> finals = select(instances, known -> known.getContentDigest() != 0);
    Set<Long> deletedTimes =
        deletions.stream().map(RecordInstance::getTime).collect(Collectors.toSet());
    long deletedAt = deletions.stream().mapToLong(RecordInstance::getSentAt).min().orElse(0);
    List<RecordInstance> draws = select(finals, known -> !deletedTimes.contains(known.getTime()));
    if (draws.isEmpty()
        || draws.size() == finals.size()
        || !instances.stream()
            .allMatch(known -> known.hasTime() && known.getPatientId().equals(row.getPatientId()))
        || !finals.stream()
            .allMatch(known ->
                known.getRole() == Role.ORIGINAL
                    && known.getSentAt() != 0
                    && known.getSentAt() <= deletedAt)) {
      return;
    }
    List<Fact> versions =
        listVersions(row).stream()
            .filter(version -> FactContents.isActive(version) && version.getType() == Fact.Type.LAB)
            .toList();
    Set<String> recordIds = moveDraws(row, baseId, draws, versions);
    if (!recordIds.isEmpty()) {
      RecordConflicts.proposeDispute(
          row,
          versions,
          recordIds.stream().limit(RecordLimits.MAX_REPORT_COUNT).toList(),
          "was sent with one value and several times, and deleted for one time, so the others are effective. If it is one result, withdraw them",
          proposal);
    }
  }

  /** Returns the stored versions of the record of {@code row}, and the batch's so far. */
  private List<Fact> listVersions(Fact row) {
    entries.loadEntries(List.of(row.getRecordId()));
    entries.countComparedRevisions(result.size());
    var versions = new ArrayList<>(entries.readRevisions(List.of(row.getRecordId())));
    result.stream()
        .filter(fact -> fact.getRecordId().equals(row.getRecordId()))
        .forEach(versions::add);
    return versions;
  }

  /**
   * Copies each of {@code draws} from {@code versions} to its own record, and returns their ids.
   */
  private Set<String> moveDraws(
      Fact row, String baseId, List<RecordInstance> draws, List<Fact> versions) {
    var recordIds = new LinkedHashSet<String>();
    for (RecordInstance draw : draws) {
      String suffix = draw.getSentSuffix() + RecordInstances.formatSuffix(draw);
      versions.stream()
          .filter(version -> version.getValidFrom() == draw.getTime())
          .max(Comparator.comparingLong(Fact::getRevision))
          .ifPresent(version -> {
            RecordHolders entry = entries.getEntry(baseId);
            entries.putEntry(
                baseId,
                entry.toBuilder()
                    .setInstances(
                        entry.getInstancesList().indexOf(draw),
                        draw.toBuilder().setStoredSuffix(suffix))
                    .build());
            recordIds.add(baseId + suffix);
            result.add(
                version.toBuilder()
                    .clearSystemTime()
                    .clearFiling()
                    .setGroupPrefix(row.getGroupPrefix())
                    .setRecordId(baseId + suffix)
                    .build());
          });
    }
    return recordIds;
  }
}
