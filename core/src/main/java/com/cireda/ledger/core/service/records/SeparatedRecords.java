package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.timeline.RecordHistory;
import com.cireda.ledger.core.timeline.Timeline;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;

/**
 * Leaves the records of one source as if the two sides of a split had never been one member, or
 * disputes them.
 */
public final class SeparatedRecords {
  private static final int ENTRIES_PER_READ = 1000;

  private record RevisionKey(String recordId, long revision) {}

  private record Findings(List<RestoredRecord> restored, List<RecordSummary> records) {}

  private SeparatedRecords() {}

  /** Adds the items and the directory's updates to {@code proposal}; returns the derived facts. */
  public static List<Fact> separateRecords(SplitSides sides, Proposal proposal) {
    Snapshot snapshot = sides.snapshot();
    var disputes = new SplitDisputes(snapshot, sides, proposal);
    Findings findings =
        sides.readTimeline(timeline -> {
          if (hasDirectory(sides)) {
            disputeSharedRevisions(sides, timeline, disputes);
          }
          return new Findings(
              CrossWithdrawals.listRestorations(sides, timeline), RecordSummary.listAll(timeline));
        });
    var aliased = new AliasedRecords(sides);
    for (List<RecordSummary> records : Lists.partition(findings.records(), ENTRIES_PER_READ)) {
      // Only the entries that change are claimed and kept.
      var unclaimed = new RecordEntries(snapshot, sides.sourceId(), new Proposal());
      unclaimed.loadEntries(Lists.transform(records, record -> record.key().recordId()));
      for (RecordSummary record : records) {
        RecordHolders entry = unclaimed.getEntry(record.key().recordId());
        aliased.checkRecord(
            record,
            entry.getSentPatientIdsList(),
            record.isEffective() && entry.getHoldersCount() == 1);
      }
    }
    var entries = new RecordEntries(snapshot, sides.sourceId(), proposal);
    var facts = new ArrayList<>(aliased.proposeChanges(entries, disputes));
    facts.addAll(restoreRecords(sides, findings.restored(), entries, disputes));
    return facts;
  }

  /**
   * As {@link #separateRecords}, for only {@code records}. The split may precede {@code snapshot}.
   */
  public static List<Fact> restoreRecords(
      Snapshot snapshot, SplitSides sides, List<RestoredRecord> records, Proposal proposal) {
    return restoreRecords(
        sides,
        records,
        new RecordEntries(snapshot, sides.sourceId(), proposal),
        new SplitDisputes(snapshot, sides, proposal));
  }

  private static List<Fact> restoreRecords(
      SplitSides sides,
      List<RestoredRecord> records,
      RecordEntries entries,
      SplitDisputes disputes) {
    RestoredRecord.proposeRestorations(records, hasDirectory(sides), entries, disputes);
    disputes.proposeGroupedItems();
    entries.proposeChanges();
    return records.stream().flatMap(record -> record.facts().stream()).toList();
  }

  /** Makes a concurrent split of their members plan again, and so see what {@code facts} did. */
  public static void claimMembers(Snapshot snapshot, Iterable<Fact> facts, Proposal proposal) {
    for (Fact fact : facts) {
      if (fact.hasDerivation() || AliasedRecords.isAliased(fact)) {
        proposal.claimShared(
            ClaimKeys.hashMember(snapshot.getHolder(fact.getSourceId(), fact.getPatientId())));
      }
    }
  }

  private static boolean hasDirectory(SplitSides sides) {
    return sides.snapshot().getSource(sides.sourceId()).getKind() != Source.Kind.CLAIMS;
  }

  private static void disputeSharedRevisions(
      SplitSides sides, Timeline timeline, SplitDisputes disputes) {
    ListMultimap<RevisionKey, List<Fact>> variantsByRevision = ArrayListMultimap.create();
    for (RecordHistory history : timeline.getRecords().values()) {
      List<Fact> variants = history.listEffective();
      if (!variants.isEmpty()) {
        Fact row = variants.getFirst();
        List<List<Fact>> others =
            variantsByRevision.get(new RevisionKey(row.getRecordId(), row.getRevision()));
        for (List<Fact> other : others) {
          if (sides.areSeparated(row.getPatientId(), other.getFirst().getPatientId())) {
            disputes.addItem(
                PatientConflicts.createSharedItem(
                    row.toBuilder().clearSystemTime().build(), other));
          }
        }
        others.add(variants);
      }
    }
  }
}
