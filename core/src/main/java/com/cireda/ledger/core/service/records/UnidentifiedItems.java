package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.model.RecordInstance;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.legacy.EarlierReleases;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.timeline.RecordKey;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Disputes the list items that an update may replace. Earlier releases did not store an item's
 * second id, so an update that changes the code names none of their records.
 */
record UnidentifiedItems(RecordEntries entries, EarlierReleases releases, MergedPatients merges) {
  /** The entries must already include {@code rows}, which have their final record ids. */
  void checkUpdates(List<Fact> rows, Proposal proposal) {
    var earliestById = new LinkedHashMap<String, Fact>();
    rows.stream()
        .filter(row -> !getSecondId(row).isEmpty() && releases.hasUpgraded())
        .sorted(Comparator.comparingLong(RecordInstances::getSendingOrder))
        .forEach(row -> earliestById.putIfAbsent(getSecondId(row), row));
    earliestById.values().forEach(row -> checkEarliestUse(row, proposal));
  }

  /** Only the earliest use of a second id tells which stored record has it. */
  private void checkEarliestUse(Fact row, Proposal proposal) {
    List<RecordInstance> uses =
        entries
            .getStoredEntry(RecordInstances.SECOND_ID_PREFIX + getSecondId(row))
            .getInstancesList();
    if (uses.stream()
        .anyMatch(use ->
            use.getSentAt() <= RecordInstances.getSendingOrder(row)
                || use.getStoredSuffix().equals(row.getRecordId()))) {
      return;
    }
    String itemId = "updated-" + Keys.computeDigest(getSecondId(row));
    if (!RecordContents.isActive(row)
        || !PartialVersions.isChange(row)
        || entries.getStoredEntry(row.getRecordId()).getHoldersCount() > 0) {
      if (!uses.isEmpty()) {
        RecordConflicts.proposeResolution(itemId, row, proposal);
      }
      return;
    }
    List<Fact> candidates = listCandidates(row);
    if (!candidates.isEmpty()) {
      RecordConflicts.proposeItem(
          RecordConflicts.createItem(
                  itemId,
                  row,
                  candidates,
                  "record '"
                      + row.getRecordId()
                      + "' may be the update of a record that an earlier release stored without its identifier, and that stays effective. Send the original again; or delete that record, if any, and resolve this item")
              .toBuilder()
              .addAllDisputedRecordIds(candidates.stream().map(Fact::getRecordId).toList())
              .build(),
          row,
          proposal);
    }
  }

  /** Returns the effective records without a second id in the scope of that of {@code row}. */
  private List<Fact> listCandidates(Fact row) {
    // Both ids start with the type and the patient, and those of a diagnosis also with its visit.
    String commonPrefix = Strings.commonPrefix(row.getRecordId(), getSecondId(row));
    String prefix = commonPrefix.substring(0, commonPrefix.lastIndexOf('/') + 1);
    if (prefix.isEmpty()) {
      return List.of();
    }
    var stored =
        new ArrayList<>(
            entries.readPrefix(new RecordKey(row.getSourceId(), row.getPatientId(), prefix)));
    merges
        .mapMergedIds(row, prefix)
        .forEach((patientId, mergedPrefix) ->
            stored.addAll(
                entries.readPrefix(new RecordKey(row.getSourceId(), patientId, mergedPrefix))));
    stored.removeIf(
        fact -> fact.getType() != row.getType() || !releases.isFromEarlierRelease(fact));
    entries.loadEntries(stored.stream().map(Fact::getRecordId).toList());
    return stored.stream()
        .map(Fact::getRecordId)
        .distinct()
        .filter(recordId -> isUnidentified(entries.getEntry(recordId)))
        .flatMap(recordId ->
            entries.readRevisions(List.of(recordId)).stream()
                .max(Comparator.comparingLong(Fact::getRevision))
                .stream())
        // Only the entry shows the retraction of a whole list.
        .filter(latest ->
            RecordContents.isActive(latest)
                && RecordEntries.findHighestRevision(entries.getEntry(latest.getRecordId()))
                        .orElse(0)
                    <= latest.getRevision())
        .limit(RecordLimits.MAX_REPORT_COUNT)
        .toList();
  }

  private static boolean isUnidentified(RecordHolders entry) {
    return entry.getInstancesList().stream()
        .noneMatch(known -> known.getStoredSuffix().isEmpty() && !known.getId().isEmpty());
  }

  private static String getSecondId(Fact row) {
    return row.getFiling().getInstance().getId();
  }
}
