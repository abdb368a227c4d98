package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.transaction.LedgerException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Turns the retraction of a group's prefix into retractions of its records. A chart applies a
 * prefix to one patient id only, and a record may be stored under another, such as the id before a
 * merge.
 */
public final class RecordGroups {
  /** A group's entry is rewritten whole when it grows. */
  private static final int MAX_RECORD_COUNT = 10_000;

  private RecordGroups() {}

  /**
   * Adds the records of {@code facts} to their groups, and returns the retractions that these
   * groups imply. The entries must already include {@code facts}.
   */
  public static List<Fact> trackGroups(List<Fact> facts, RecordEntries entries) {
    var addedIdsByPrefix = new LinkedHashMap<String, Set<String>>();
    for (Fact fact : facts) {
      if (fact.getPrefix() && fact.getStatus() == Fact.Status.RETRACTED) {
        addPrefixRetraction(fact, entries);
        addedIdsByPrefix.computeIfAbsent(fact.getRecordId(), _ -> new LinkedHashSet<>());
      } else if (!fact.getGroupPrefix().isEmpty()) {
        addedIdsByPrefix
            .computeIfAbsent(fact.getGroupPrefix(), _ -> new LinkedHashSet<>())
            .add(fact.getRecordId());
      }
    }
    var retractions = new ArrayList<Fact>();
    addedIdsByPrefix.forEach((prefix, addedIds) -> {
      RecordHolders group = addRecords(prefix, addedIds, entries);
      if (group.hasPrefixRetraction()) {
        RecordLimits.checkDerivedRowCount(retractions.size() + group.getGroupedRecordIdsCount());
        for (String recordId : group.getGroupedRecordIdsList()) {
          retractions.add(
              Fact.newBuilder()
                  .setSourceId(facts.getFirst().getSourceId())
                  .setPatientId(group.getPrefixRetraction().getPatientId())
                  .setRecordId(recordId)
                  .setRevision(group.getPrefixRetraction().getHighestRevision())
                  .setStatus(Fact.Status.RETRACTED)
                  .build());
        }
      }
    });
    entries.loadEntries(retractions.stream().map(Fact::getRecordId).toList());
    // A prefix covers lower revisions only, but it also tells whether a report follows a
    // retraction.
    retractions.removeIf(retraction -> {
      RecordHolders entry = entries.getEntry(retraction.getRecordId());
      long highestRevision = RecordEntries.findHighestRevision(entry).orElse(-1);
      return highestRevision == retraction.getRevision()
          || (highestRevision > retraction.getRevision()
              && entry.getReissues().getReportsCount() == 0);
    });
    return retractions;
  }

  private static void addPrefixRetraction(Fact retraction, RecordEntries entries) {
    RecordHolders group = entries.getEntry(retraction.getRecordId());
    if (retraction.getRevision() > group.getPrefixRetraction().getHighestRevision()) {
      var holder =
          RecordHolders.Holder.newBuilder()
              .setPatientId(retraction.getPatientId())
              .setHighestRevision(retraction.getRevision());
      entries.putEntry(
          retraction.getRecordId(), group.toBuilder().setPrefixRetraction(holder).build());
    }
  }

  private static RecordHolders addRecords(
      String prefix, Collection<String> recordIds, RecordEntries entries) {
    RecordHolders group = entries.getEntry(prefix);
    var allIds = new LinkedHashSet<>(group.getGroupedRecordIdsList());
    if (allIds.addAll(recordIds)) {
      if (allIds.size() > MAX_RECORD_COUNT) {
        throw new LedgerException(
            LedgerException.Code.INVALID_REQUEST,
            "groupPrefix '" + prefix + "' would have more than " + MAX_RECORD_COUNT + " records");
      }
      group = group.toBuilder().clearGroupedRecordIds().addAllGroupedRecordIds(allIds).build();
      entries.putEntry(prefix, group);
    }
    return group;
  }
}
