package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.LatestVersion;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.service.records.RecordEntries;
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

  /** A posted resource has an instance, and its id need not be its own. */
  private static boolean isDatedResult(Fact row) {
    return row.getFiling().hasEarlierReading()
        && !row.getFiling().hasInstance()
        && row.getFiling().hasOrder()
        && row.getFiling().getOrder().getTo() == 0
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
