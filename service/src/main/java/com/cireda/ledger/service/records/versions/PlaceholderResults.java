package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.records.versions.InstanceMatcher;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Relates the results of one order and time whose code is a placeholder. Their base ids have a hash
 * of the test's name, which a later report may state differently or omit.
 */
final class PlaceholderResults {
  private static final Pattern NAME_HASH = Pattern.compile(":[0-9a-f]{8}(?=/[^/]*$)");

  private final RecordEntries entries;
  private final InstanceDirectory directory;
  private final Proposal proposal;

  /** The base ids of each group that was seen, by that id without its hash. */
  private final SetMultimap<String, String> baseIdsByPlainId = LinkedHashMultimap.create();

  private final Set<String> indexedGroups = new HashSet<>();

  PlaceholderResults(RecordEntries entries, InstanceDirectory directory, Proposal proposal) {
    this.entries = entries;
    this.directory = directory;
    this.proposal = proposal;
  }

  /**
   * Returns {@code row} under the base id of the result with its name, if its own has no record.
   * Disputes it with the results that it may be a report of, where no name tells.
   */
  Fact relateRow(Fact row) {
    String baseId = RecordInstances.getBaseId(row);
    if (row.getGroupPrefix().isEmpty()) {
      return row;
    }
    if (indexedGroups.add(row.getGroupPrefix())) {
      directory.listGroupedIds(row.getGroupPrefix()).forEach(this::indexId);
    }
    indexId(baseId);
    Set<String> relatedIds = baseIdsByPlainId.get(removeHash(baseId));
    if (relatedIds.size() == 1) {
      return row;
    }
    RecordInstance stated = row.getFiling().getInstance();
    List<RecordInstance> reports = listReports(baseId, row);
    var sendingTimes = new HashSet<>(Lists.transform(reports, RecordInstance::getSentAt));
    sendingTimes.add(row.getFiling().getOrder().getSentAt());
    var recordIds = new TreeSet<String>();
    for (String otherId : relatedIds) {
      List<RecordInstance> others = listReports(otherId, row);
      if (otherId.equals(baseId)
          || others.isEmpty()
          || !others.stream()
              .allMatch(other -> InstanceMatcher.mayBeEqual(other.getLabel(), stated.getLabel()))) {
        continue;
      }
      if (reports.isEmpty()
          && others.stream()
              .anyMatch(
                  other -> InstanceMatcher.hasSameName(other.getLabel(), stated.getLabel()))) {
        Fact.Builder moved =
            row.toBuilder().setRecordId(otherId + row.getRecordId().substring(baseId.length()));
        moved.getFilingBuilder().getInstanceBuilder().setBaseId(otherId);
        return moved.build();
      }
      // A message that has both means two tests.
      if (others.stream().noneMatch(other -> sendingTimes.contains(other.getSentAt()))) {
        others.forEach(other -> recordIds.add(otherId + other.getStoredSuffix()));
      }
    }
    // UnmatchedChanges disputes the results that a correction or a deletion may mean.
    if (!recordIds.isEmpty() && stated.getRole() != RecordInstance.Role.CORRECTION) {
      recordIds.add(row.getRecordId());
      RecordConflicts.proposeItem(
          RecordConflicts.createDispute(
                  "placeholder-"
                      + Keys.computeDigest(
                          row.getPatientId() + '\0' + stated.getTime() + recordIds),
                  row,
                  List.of(),
                  recordIds.stream().limit(RecordLimits.MAX_REPORT_COUNT).toList(),
                  "has a placeholder code, and may be another report of a result with its order and time. Both are effective. If they are one test, withdraw the outdated one")
              .setDisputesDuplicates(true)
              .build(),
          row,
          proposal);
    }
    return row;
  }

  private List<RecordInstance> listReports(String baseId, Fact row) {
    List<RecordInstance> instances = entries.getEntry(baseId).getInstancesList();
    entries.countComparedRevisions(instances.size() + 1);
    var matcher = new InstanceMatcher(row.getFiling().getInstance(), false);
    return InstanceMatcher.select(
        instances, known -> directory.isOwn(known, row) && matcher.hasSameTime(known));
  }

  private void indexId(String recordId) {
    baseIdsByPlainId.put(removeHash(recordId), recordId);
  }

  private static String removeHash(String recordId) {
    return recordId.indexOf(':') < 0 ? recordId : NAME_HASH.matcher(recordId).replaceFirst("");
  }
}
