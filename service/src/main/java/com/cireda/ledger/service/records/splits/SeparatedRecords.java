package com.cireda.ledger.service.records.splits;

import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RowLog;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.records.PatientConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.events.RowLogEditor;
import com.cireda.ledger.service.records.events.RowLogId;
import com.cireda.ledger.service.records.events.RowLogs;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Leaves the records of one source as if the two sides of a split had never been one member, or
 * disputes them.
 */
public final class SeparatedRecords {
  private static final int ENTRIES_PER_READ = 1000;

  private record RevisionKey(String recordId, long revision) {}

  private record Findings(List<RestoredRecord> restored, List<RecordSummary> records) {}

  private final Snapshot snapshot;
  private final SplitSides sides;
  private final Proposal proposal;
  private final RecordEntries entries;
  private final SplitDisputes disputes;

  private SeparatedRecords(
      Snapshot snapshot, SplitSides sides, RecordEntries entries, Proposal proposal) {
    this.snapshot = snapshot;
    this.sides = sides;
    this.proposal = proposal;
    this.entries = entries;
    disputes = new SplitDisputes(snapshot, sides, proposal);
  }

  /** Adds the items and the directory's updates to {@code proposal}; returns the derived facts. */
  public static List<Fact> separateRecords(
      Snapshot snapshot, String sourceId, List<SplitSides> splits, Proposal proposal) {
    var entries = new RecordEntries(snapshot, sourceId, proposal);
    var facts = new ArrayList<Fact>();
    splits.forEach(sides ->
        facts.addAll(new SeparatedRecords(snapshot, sides, entries, proposal).compareSides()));
    entries.proposeChanges();
    return facts;
  }

  /**
   * As {@link #separateRecords}, for only {@code records} of a split that precedes {@code
   * snapshot}.
   */
  public static List<Fact> restoreRecords(
      Snapshot snapshot, SplitSides sides, List<RestoredRecord> records, Proposal proposal) {
    var entries = new RecordEntries(snapshot, sides.sourceId(), proposal);
    List<Fact> facts =
        new SeparatedRecords(snapshot, sides, entries, proposal)
            .proposeChanges(
                records,
                Set.of(),
                id -> snapshot.getHolder(sides.sourceId(), id),
                UnaryOperator.identity());
    entries.proposeChanges();
    return facts;
  }

  private List<Fact> compareSides() {
    Findings findings =
        sides.readTimeline(timeline -> {
          if (hasDirectory(sides)) {
            disputeSharedRevisions(sides, timeline, disputes);
          }
          return new Findings(
              CrossWithdrawals.listRestorations(sides, timeline),
              timeline.getRecords().values().stream().map(RecordSummary::of).toList());
        });
    var aliased = new AliasedRecords(sides);
    var loggedIds = new LinkedHashSet<String>();
    for (List<RecordSummary> records : Lists.partition(findings.records(), ENTRIES_PER_READ)) {
      // Only the entries that may change are claimed and kept.
      var unclaimed = new RecordEntries(snapshot, sides.sourceId(), new Proposal());
      List<String> recordIds = Lists.transform(records, record -> record.key().recordId());
      unclaimed.loadEntries(recordIds);
      entries.loadEntries(
          recordIds.stream()
              .map(id -> unclaimed.getEntry(id).getRowLogId())
              .filter(id -> !id.isEmpty())
              .toList());
      for (RecordSummary record : records) {
        RecordHolders entry = unclaimed.getEntry(record.key().recordId());
        if (entry.getRowLogId().isEmpty()) {
          aliased.checkRecord(record, entry.getSentPatientIdsList(), entry.getHoldersCount() == 1);
        } else {
          loggedIds.add(record.key().recordId());
          if (hasRowWithoutNumber(entries.getEntry(entry.getRowLogId()).getRowLog())) {
            aliased.checkRecord(record, List.of(), false);
          }
        }
      }
    }
    var facts = new ArrayList<>(aliased.proposeChanges(entries, disputes));
    facts.addAll(
        proposeChanges(findings.restored(), loggedIds, sides::getNextHolder, aliased::refileRow));
    return facts;
  }

  private static boolean hasRowWithoutNumber(RowLog log) {
    return log.getRowsList().stream()
        .anyMatch(row -> row.getFact().getFiling().getSentPatientId().isEmpty());
  }

  /**
   * A reducer derives the records of {@code loggedIds}, and itself undoes what the other side's
   * rows did.
   */
  private List<Fact> proposeChanges(
      List<RestoredRecord> restored,
      Set<String> loggedIds,
      UnaryOperator<String> holders,
      UnaryOperator<Fact> refileRow) {
    entries.loadEntries(Lists.transform(restored, record -> record.sample().getRecordId()));
    var zones = new SourceZones(snapshot, sides.sourceId());
    var reducedIds = new LinkedHashSet<>(loggedIds);
    var unlogged = new ArrayList<RestoredRecord>();
    var seeded = new ArrayList<RestoredRecord>();
    for (RestoredRecord record : restored) {
      String entryId = entries.getEntry(record.sample().getRecordId()).getRowLogId();
      if (entryId.isEmpty()) {
        unlogged.add(record);
      } else if (!record.isCausedByRow()) {
        entries.loadEntries(List.of(entryId));
        RowLogId logId = RowLogId.parseEntryId(entryId);
        record.addToLog(logId, new RowLogEditor(logId, entries, zones), zones.getPresentZone());
        reducedIds.add(record.sample().getRecordId());
        seeded.add(record);
      }
    }
    var facts =
        new ArrayList<>(
            RowLogs.reduceAgain(
                snapshot,
                sides.sourceId(),
                reducedIds,
                holders,
                refileRow,
                sides.nextHolders().keySet(),
                entries,
                proposal));
    seeded.forEach(record -> record.disputeReadings(facts, disputes));
    RestoredRecord.proposeRestorations(unlogged, hasDirectory(sides), entries, disputes);
    unlogged.forEach(record -> facts.addAll(record.facts()));
    disputes.proposeGroupedItems();
    return facts;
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
