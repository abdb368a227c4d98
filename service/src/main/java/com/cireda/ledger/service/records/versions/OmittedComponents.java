package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.LatestVersion;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.collect.ArrayListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Retracts the components that only the earlier versions of a FHIR Observation have. A reader
 * cannot tell a version that drops them from a result that never had any.
 */
public final class OmittedComponents {
  private static final Pattern RESULT_ID = Pattern.compile("(?s)(.*\\^)?Observation/[^#]*");

  private OmittedComponents() {}

  /** Returns the prefix retractions that {@code rows}, which have their final revisions, imply. */
  public static List<Fact> listRetractions(List<Fact> rows, RecordEntries entries) {
    var rowsByPrefix = new LinkedHashMap<String, Fact>();
    for (Fact row : rows) {
      if (isDatedResult(row) && hasOtherVersion(row, entries)) {
        rowsByPrefix.put(row.getRecordId() + '#', row);
      }
    }
    if (rowsByPrefix.isEmpty()) {
      return List.of();
    }
    entries.loadEntries(List.copyOf(rowsByPrefix.keySet()));
    var sentPrefixes = new HashSet<String>();
    var retractedRevisions = new HashMap<String, Long>();
    for (Fact row : rows) {
      sentPrefixes.add(row.getGroupPrefix());
      if (row.getPrefix()) {
        retractedRevisions.merge(row.getRecordId(), row.getRevision(), Math::max);
      }
    }
    var retractions = new ArrayList<Fact>();
    rowsByPrefix.forEach((prefix, row) -> {
      RecordHolders group = entries.getEntry(prefix);
      RecordHolders result = entries.getEntry(row.getRecordId());
      long revision = result.getLatest().getStoredRevision();
      if ((group.getGroupedRecordIdsCount() > 0 || sentPrefixes.contains(prefix))
          && revision > group.getPrefixRetraction().getHighestRevision()
          && revision > retractedRevisions.getOrDefault(prefix, 0L)) {
        retractions.add(
            Fact.newBuilder()
                .setSourceId(row.getSourceId())
                .setPatientId(row.getPatientId())
                .setRecordId(prefix)
                .setRevision(revision)
                .setStatus(Fact.Status.RETRACTED)
                .setPrefix(true)
                .build());
      }
    });
    return retractions;
  }

  /**
   * Disputes the effective components that a version among {@code rows} lacks, unless their times
   * order the two and the directory can retract them.
   */
  public static void disputeComponents(
      List<Fact> rows, RecordEntries entries, Proposal proposal, boolean isClaimsSource) {
    if (isClaimsSource) {
      entries.loadEntries(
          rows.stream()
              .filter(OmittedComponents::isResult)
              .map(row -> RecordEntries.formatClaimEntryId(RecordKey.of(row)))
              .toList());
    }
    var componentsByResult = ArrayListMultimap.<RecordKey, Fact>create();
    var retractedPrefixes = new HashSet<String>();
    for (int index = 0; index < rows.size(); index++) {
      Fact row = rows.get(index);
      if (row.getPrefix()) {
        retractedPrefixes.add(row.getRecordId());
      }
      if (!FactContents.isActive(row)
          || !isResult(row)
          || (!isClaimsSource && isDatedResult(row))) {
        continue;
      }
      String prefix = row.getRecordId() + '#';
      var statedIds = new HashSet<String>();
      List<Fact> earlier = componentsByResult.get(RecordKey.of(row));
      var candidates = new ArrayList<>(earlier);
      for (int next = index + 1;
          next < rows.size() && rows.get(next).getGroupPrefix().equals(prefix);
          next++) {
        statedIds.add(rows.get(next).getRecordId());
        earlier.add(rows.get(next));
      }
      entries.countComparedRevisions(candidates.size());
      if (retractedPrefixes.remove(prefix) || row.getFiling().getDelivery().getResend()) {
        continue;
      }
      if (hasStoredVersion(row, entries, isClaimsSource)) {
        candidates.addAll(
            entries.readPrefix(new RecordKey(row.getSourceId(), row.getPatientId(), prefix)));
      }
      candidates.removeIf(component ->
          !FactContents.isActive(component)
              || statedIds.contains(component.getRecordId())
              || (isDatedResult(row) && component.getRevision() > row.getRevision()));
      if (!candidates.isEmpty()) {
        proposeDispute(row, candidates, proposal);
      }
    }
  }

  private static boolean hasStoredVersion(Fact row, RecordEntries entries, boolean isClaimsSource) {
    String entryId =
        isClaimsSource ? RecordEntries.formatClaimEntryId(RecordKey.of(row)) : row.getRecordId();
    if (isClaimsSource || !entries.getStoredEntry(entryId).hasLatest()) {
      return entries.getStoredEntry(entryId).hasLatest();
    }
    entries.loadEntries(List.of(entryId + '#'));
    return entries.getStoredEntry(entryId + '#').getGroupedRecordIdsCount() > 0;
  }

  private static void proposeDispute(Fact row, List<Fact> components, Proposal proposal) {
    List<String> recordIds =
        components.stream().map(Fact::getRecordId).distinct().sorted().toList();
    RecordConflicts.proposeItem(
        RecordConflicts.createDispute(
                "components-" + Keys.computeDigest(row.getPatientId() + '\0' + recordIds),
                row,
                List.of(),
                recordIds,
                "has components that another of its versions lacks, and they stay effective. Send the current version with meta.lastUpdated and a versionId, or keep or withdraw them")
            .setDisputedRevision(
                components.stream().mapToLong(Fact::getRevision).max().orElseThrow())
            .build(),
        row,
        proposal);
  }

  private static boolean isDatedResult(Fact row) {
    return row.getFiling().getOrder().getTo() == 0 && isResult(row);
  }

  /** A posted resource has an instance, and its id need not be its own. */
  private static boolean isResult(Fact row) {
    return row.getFiling().hasEarlierReading()
        && !row.getFiling().hasInstance()
        && row.getFiling().hasOrder()
        && row.getRecordId().contains("Observation/")
        && RESULT_ID.matcher(row.getRecordId()).matches();
  }

  /** The revision of a renumbered version may be above that of its own components. */
  private static boolean hasOtherVersion(Fact row, RecordEntries entries) {
    RecordHolders entry = entries.getEntry(row.getRecordId());
    LatestVersion latest = entry.getLatest();
    long storedRevision = RecordEntries.findHighestRevision(entry).orElse(Long.MAX_VALUE);
    return entry.hasLatest()
        && !latest.getRenumbered()
        && latest.getOrder().getTo() == 0
        && Math.min(row.getRevision(), storedRevision) < latest.getStoredRevision();
  }
}
