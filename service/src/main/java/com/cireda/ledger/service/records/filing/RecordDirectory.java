package com.cireda.ledger.service.records.filing;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.Reissues;
import com.cireda.ledger.service.records.PatientConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.events.RowLogs;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.records.legacy.EarlierResultIds;
import com.cireda.ledger.service.records.legacy.EncodedEvents;
import com.cireda.ledger.service.records.relations.ClaimReplacements;
import com.cireda.ledger.service.records.relations.LineVersions;
import com.cireda.ledger.service.records.relations.UnmatchedChanges;
import com.cireda.ledger.service.records.splits.AliasedRecords;
import com.cireda.ledger.service.records.splits.RestoredRecord;
import com.cireda.ledger.service.records.versions.AmbiguousReports;
import com.cireda.ledger.service.records.versions.FutureVersions;
import com.cireda.ledger.service.records.versions.GroupVersions;
import com.cireda.ledger.service.records.versions.OmittedComponents;
import com.cireda.ledger.service.records.versions.RecordGroups;
import com.cireda.ledger.service.records.versions.RecordInstances;
import com.cireda.ledger.service.records.versions.RecordVersions;
import com.cireda.ledger.service.records.versions.ResentRows;
import com.cireda.ledger.service.records.versions.Restatements;
import com.cireda.ledger.service.records.versions.RevisionFinder;
import com.cireda.ledger.service.records.versions.RevisionTies;
import com.cireda.ledger.service.records.versions.TimeZoneChanges;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Tracks which patients each source record has named, so that a correction naming another patient
 * withdraws the record from the first in the same entry.
 */
public final class RecordDirectory {
  private RecordDirectory() {}

  /** Returns when {@code revision} of a record was first saved, if it was. */
  public static OptionalLong findSystemTime(Snapshot snapshot, RecordKey record, long revision) {
    return new RecordEntries(snapshot, record.sourceId(), new Proposal())
        .readRecords(List.of(record)).stream()
            .filter(fact -> fact.getRevision() == revision)
            .mapToLong(Fact::getSystemTime)
            .min();
  }

  /** Adds the directory's updates to {@code proposal}; returns the facts with the derived ones. */
  public static List<Fact> trackRecords(Snapshot snapshot, List<Fact> sent, Proposal proposal) {
    ImplausibleDates.checkRows(sent, snapshot.asOf(), proposal);
    String sourceId = sent.getFirst().getSourceId();
    var entries = new RecordEntries(snapshot, sourceId, proposal);
    var zones = new SourceZones(snapshot, sourceId);
    var releases = new EarlierReleases(snapshot, sourceId, zones);
    List<Fact> rows =
        new ClaimReplacements(snapshot, sourceId, entries, releases, proposal).addRetractions(sent);
    var recordIds = new ArrayList<String>(rows.size());
    boolean hasFiling = false;
    for (Fact row : rows) {
      recordIds.add(row.getRecordId());
      if (!row.getGroupPrefix().isEmpty()) {
        recordIds.add(row.getGroupPrefix());
      }
      hasFiling |= row.hasFiling();
    }
    entries.loadEntries(recordIds);
    var zoneChanges = new TimeZoneChanges(zones, entries, /* isClaimsSource= */ false);
    List<Fact> events = List.of();
    List<Fact> unqualified = List.of();
    List<Fact> completing = List.of();
    List<Fact> versions;
    if (hasFiling) {
      unqualified =
          releases.adoptRecordIds(
              releases.convertEarlierRevisions(EncodedEvents.addEvents(rows)), entries);
      List<Fact> facts =
          new RecordNamespaces(snapshot, entries, proposal).qualifyRecordIds(unqualified);
      events = facts.stream().filter(row -> row.getFiling().hasEvent()).toList();
      versions = facts.stream().filter(row -> !row.getFiling().hasEvent()).toList();
      versions = zoneChanges.alignRows(releases.withdrawUnqualified(versions, entries));
      versions =
          new RecordInstances(snapshot, entries, releases, proposal).assignRecordIds(versions);
      completing = CompletedRecords.selectRows(versions);
      versions =
          new ArrayList<>(orderRows(snapshot, versions, entries, releases, zoneChanges, proposal));
      versions.addAll(OmittedComponents.listRetractions(versions, entries));
      versions.addAll(EarlierResultIds.keepDatedResults(versions, releases, entries));
    } else {
      versions = zoneChanges.compareWithStored(rows, proposal);
    }
    var result =
        new ArrayList<>(
            CompletedRecords.completeFacts(
                completing,
                trackVersions(snapshot, versions, entries, releases, proposal),
                repeated ->
                    entries.readRevisions(
                        repeated.stream().map(Fact::getRecordId).distinct().toList())));
    if (!events.isEmpty()) {
      result.addAll(RowLogs.addRows(snapshot, events, entries, proposal));
    }
    // Only now is it known which rows are quarantined, and so replace nothing.
    var patientConflicts = new PatientConflicts(snapshot, proposal);
    List<Fact> retractions =
        EarlierResultIds.listRetractions(unqualified, releases, entries, proposal);
    var finder = new RevisionFinder(entries, retractions);
    for (Fact retraction : retractions) {
      AliasedRecords.trackRow(retraction, entries);
      result.add(retraction);
      trackFact(patientConflicts, finder, retraction, entries, result);
    }
    entries.proposeChanges();
    return result;
  }

  /** Records {@code facts}, which have their final ids and revisions, in their entries. */
  private static List<Fact> trackVersions(
      Snapshot snapshot,
      List<Fact> facts,
      RecordEntries entries,
      EarlierReleases releases,
      Proposal proposal) {
    List<Fact> sent = facts.stream().map(FactContents::removeFiling).toList();
    var finder = new RevisionFinder(entries, sent);
    var patientConflicts = new PatientConflicts(snapshot, proposal);
    var accepted = new ArrayList<Fact>(facts.size());
    var result = new ArrayList<Fact>(facts.size());
    var derived = new ArrayList<Fact>();
    for (int index = 0; index < sent.size(); index++) {
      Fact fact = sent.get(index);
      String violation = RecordLimits.findViolation(entries.getEntry(fact.getRecordId()), fact);
      if (violation == null) {
        accepted.add(facts.get(index));
        AliasedRecords.trackRow(facts.get(index), entries);
        result.add(fact);
        Restatements.keepRestatement(fact, facts.get(index).getFiling(), entries);
        trackFact(patientConflicts, finder, fact, entries, derived);
      } else {
        RecordLimits.proposeQuarantine(facts.get(index), violation, proposal);
      }
    }
    for (Fact retraction : RecordGroups.trackGroups(accepted, entries)) {
      // Not stored: the prefix already covers its own patient, and a row with the prefix's revision
      // would contradict a record that arrives later with that revision.
      trackFact(patientConflicts, finder, retraction, entries, derived);
    }
    for (Fact restatement : Restatements.listDue(entries)) {
      result.add(restatement);
      trackFact(patientConflicts, finder, restatement, entries, derived);
    }
    derived.addAll(AmbiguousReports.disputeReports(snapshot, entries, proposal));
    AmbiguousReports.repeatItems(snapshot, accepted, entries, proposal);
    derived.removeIf(fact -> RestoredRecord.undoesRestoration(fact, entries));
    result.addAll(derived);
    var appended =
        new ArrayList<>(
            releases.replaceVariants(
                accepted,
                result,
                keys ->
                    entries.readRevisions(
                        keys.stream().map(RecordKey::recordId).distinct().toList())));
    appended.addAll(SupersededRows.listSupersedingFacts(snapshot, accepted, entries, proposal));
    return appended;
  }

  /** Completes the revisions of {@code rows}, which have their final record ids. */
  private static List<Fact> orderRows(
      Snapshot snapshot,
      List<Fact> rows,
      RecordEntries entries,
      EarlierReleases releases,
      TimeZoneChanges zoneChanges,
      Proposal proposal) {
    List<Fact> facts = zoneChanges.compareWithStored(rows, proposal);
    new UnmatchedChanges(facts, entries, proposal).disputeRecords();
    OmittedComponents.disputeComponents(facts, entries, proposal, /* isClaimsSource= */ false);
    facts = new ResentRows(snapshot, entries, releases, proposal).markRows(facts);
    facts = new LineVersions(snapshot, entries, proposal).compareVersions(facts, Fact::getRecordId);
    facts = ResentRows.removeMarked(facts);
    facts = RevisionTies.breakTies(snapshot, facts, entries, releases, proposal);
    facts = GroupVersions.alignRevisions(facts, entries);
    facts = new FutureVersions(snapshot, entries, proposal).disputeRecords(facts);
    return RecordVersions.orderVersions(snapshot, facts, entries, releases, proposal);
  }

  /** Records {@code fact} in its entry, and adds the facts that follow to {@code derived}. */
  private static void trackFact(
      PatientConflicts patientConflicts,
      RevisionFinder finder,
      Fact fact,
      RecordEntries entries,
      List<Fact> derived) {
    RecordHolders known = entries.getEntry(fact.getRecordId());
    int reissuedStart = derived.size();
    RecordHolders updated =
        Reissues.trackFact(
            known,
            fact,
            derived,
            revision -> finder.findRevision(fact.getRecordId(), revision),
            () -> finder.listActive(fact.getRecordId()));
    int reissuedEnd = derived.size();
    updated = patientConflicts.trackPatient(updated, fact, derived);
    for (int index = reissuedStart; index < reissuedEnd; index++) {
      updated = patientConflicts.trackPatient(updated, derived.get(index), derived);
    }
    if (!updated.equals(known)) {
      entries.putEntry(fact.getRecordId(), updated);
    }
    RecordLimits.checkDerivedRowCount(derived.size());
  }
}
