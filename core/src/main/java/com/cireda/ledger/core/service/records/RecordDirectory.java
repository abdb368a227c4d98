package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.timeline.RecordKey;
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
  public static List<Fact> trackRecords(Snapshot snapshot, List<Fact> rows, Proposal proposal) {
    var entries = new RecordEntries(snapshot, rows.getFirst().getSourceId(), proposal);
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
    List<Fact> facts =
        hasFiling
            ? RevisionTies.breakTies(
                new RecordNamespaces(snapshot, entries, proposal).qualifyRecordIds(rows),
                entries,
                proposal)
            : rows;
    var sent = new ArrayList<Fact>(facts.size());
    for (Fact fact : facts) {
      sent.add(
          fact.getGroupPrefix().isEmpty() && !fact.hasFiling()
              ? fact
              : fact.toBuilder().clearGroupPrefix().clearFiling().build());
    }
    var finder = new RevisionFinder(entries, sent);
    var accepted = new ArrayList<Fact>(facts.size());
    var result = new ArrayList<Fact>(facts.size());
    var derived = new ArrayList<Fact>();
    for (int index = 0; index < sent.size(); index++) {
      Fact fact = sent.get(index);
      String violation = RecordLimits.findViolation(entries.getEntry(fact.getRecordId()), fact);
      if (violation == null) {
        accepted.add(facts.get(index));
        result.add(fact);
        keepRestatement(fact, facts.get(index).getFiling().getRestatementRevision(), entries);
        trackFact(snapshot, finder, fact, entries, derived);
      } else {
        RecordLimits.proposeQuarantine(facts.get(index), violation, proposal);
      }
    }
    for (Fact retraction : RecordGroups.trackGroups(accepted, entries)) {
      // Not stored: the prefix already covers its own patient, and a row with the prefix's revision
      // would contradict a record that arrives later with that revision.
      trackFact(snapshot, finder, retraction, entries, derived);
    }
    for (Fact restatement : listDueRestatements(entries)) {
      result.add(restatement);
      trackFact(snapshot, finder, restatement, entries, derived);
    }
    entries.proposeChanges();
    AmbiguousReports.proposeQuarantine(snapshot, entries, proposal);
    result.addAll(derived);
    return result;
  }

  /** A claim's key includes its patient, so only its ties need the directory. */
  public static List<Fact> trackClaims(Snapshot snapshot, List<Fact> rows, Proposal proposal) {
    if (rows.stream().noneMatch(Fact::hasFiling)) {
      return rows;
    }
    var entries = new RecordEntries(snapshot, rows.getFirst().getSourceId(), proposal);
    List<Fact> facts = RevisionTies.breakClaimTies(rows, entries, proposal);
    entries.proposeChanges();
    return facts.stream().map(fact -> fact.toBuilder().clearFiling().build()).toList();
  }

  private static void keepRestatement(Fact fact, long revision, RecordEntries entries) {
    if (revision != 0
        && revision > entries.getEntry(fact.getRecordId()).getRestatement().getRevision()) {
      entries.putEntry(
          fact.getRecordId(),
          entries.getEntry(fact.getRecordId()).toBuilder()
              .setRestatement(fact.toBuilder().setRevision(revision))
              .build());
    }
  }

  /** Lists the facts that were stated again after the retraction that now ends their record. */
  private static List<Fact> listDueRestatements(RecordEntries entries) {
    var due = new ArrayList<Fact>();
    entries.forEachChange((_, entry) -> {
      long retractionRevision = entry.getReissues().getRetractionRevision();
      if (entry.getRestatement().getRevision() > retractionRevision
          && RecordEntries.findHighestRevision(entry).orElse(0) <= retractionRevision) {
        due.add(entry.getRestatement());
      }
    });
    return due;
  }

  /** Records {@code fact} in its entry, and adds the facts that follow to {@code derived}. */
  private static void trackFact(
      Snapshot snapshot,
      RevisionFinder finder,
      Fact fact,
      RecordEntries entries,
      List<Fact> derived) {
    RecordHolders known = entries.getEntry(fact.getRecordId());
    int reissuedStart = derived.size();
    RecordHolders updated =
        Reissues.trackFact(
            known, fact, derived, revision -> finder.findRevision(fact.getRecordId(), revision));
    int reissuedEnd = derived.size();
    updated =
        fact.getStatus() == Fact.Status.REASSIGNED
            ? addWrongPatient(updated, fact)
            : addHolder(updated, fact, derived);
    for (int index = reissuedStart; index < reissuedEnd; index++) {
      updated = addHolder(updated, derived.get(index), derived);
    }
    if (!updated.equals(known)) {
      withdrawFromWrongMembers(snapshot, updated, fact, derived);
      entries.putEntry(fact.getRecordId(), updated);
    }
    RecordLimits.checkDerivedRowCount(derived.size());
  }

  private static RecordHolders addWrongPatient(RecordHolders known, Fact fact) {
    var patient =
        RecordHolders.Holder.newBuilder()
            .setPatientId(fact.getPatientId())
            .setHighestRevision(fact.getRevision())
            .build();
    return known.getWrongPatientsList().contains(patient)
        ? known
        : known.toBuilder().addWrongPatients(patient).build();
  }

  /** A wrong patient's member may hold the record under another id, such as one before a merge. */
  private static void withdrawFromWrongMembers(
      Snapshot snapshot, RecordHolders known, Fact record, List<Fact> markers) {
    for (RecordHolders.Holder wrong : known.getWrongPatientsList()) {
      for (RecordHolders.Holder other : known.getHoldersList()) {
        if (other.getHighestRevision() < wrong.getHighestRevision()
            && !other.getPatientId().equals(wrong.getPatientId())
            && snapshot.hasSameHolder(
                record.getSourceId(), other.getPatientId(), wrong.getPatientId())) {
          markers.add(createMarker(record, other.getPatientId(), wrong.getHighestRevision()));
        }
      }
    }
  }

  /** Returns the holders with {@code fact} added. */
  private static RecordHolders addHolder(RecordHolders known, Fact fact, List<Fact> markers) {
    var updated = known.toBuilder().clearHolders();
    for (RecordHolders.Holder holder : known.getHoldersList()) {
      if (!holder.getPatientId().equals(fact.getPatientId())) {
        updated.addHolders(holder);
      } else if (holder.getHighestRevision() >= fact.getRevision()) {
        return known;
      }
    }
    for (RecordHolders.Holder other : updated.getHoldersList()) {
      if (other.getHighestRevision() < fact.getRevision()) {
        markers.add(createMarker(fact, other.getPatientId(), fact.getRevision()));
      } else if (other.getHighestRevision() > fact.getRevision()) {
        markers.add(createMarker(fact, fact.getPatientId(), other.getHighestRevision()));
      }
    }
    return updated
        .addHolders(
            RecordHolders.Holder.newBuilder()
                .setPatientId(fact.getPatientId())
                .setHighestRevision(fact.getRevision()))
        .build();
  }

  private static Fact createMarker(Fact fact, String patientId, long revision) {
    return Fact.newBuilder()
        .setSourceId(fact.getSourceId())
        .setPatientId(patientId)
        .setRecordId(fact.getRecordId())
        .setRevision(revision)
        .setStatus(Fact.Status.REASSIGNED)
        .setPrefix(fact.getPrefix())
        .build();
  }
}
