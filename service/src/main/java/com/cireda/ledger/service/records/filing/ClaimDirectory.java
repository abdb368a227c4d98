package com.cireda.ledger.service.records.filing;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.claims.ClaimMoves;
import com.cireda.ledger.service.records.claims.MergedClaimComparer;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.records.legacy.EncodedEvents;
import com.cireda.ledger.service.records.relations.ClaimReplacements;
import com.cireda.ledger.service.records.relations.LineVersions;
import com.cireda.ledger.service.records.relations.UnmatchedChanges;
import com.cireda.ledger.service.records.versions.FutureVersions;
import com.cireda.ledger.service.records.versions.GroupVersions;
import com.cireda.ledger.service.records.versions.OmittedComponents;
import com.cireda.ledger.service.records.versions.RecordVersions;
import com.cireda.ledger.service.records.versions.ResentRows;
import com.cireda.ledger.service.records.versions.RevisionTies;
import com.cireda.ledger.service.records.versions.TimeZoneChanges;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Files the rows of a claims source. */
public final class ClaimDirectory {
  private ClaimDirectory() {}

  /** Events, such as a payer's notices of admissions, are filed like those of any other source. */
  public static List<Fact> trackClaims(Snapshot snapshot, List<Fact> sent, Proposal proposal) {
    List<Fact> rows = EncodedEvents.addEvents(sent);
    List<Fact> events = rows.stream().filter(row -> row.getFiling().hasEvent()).toList();
    if (events.isEmpty()) {
      return fileClaims(snapshot, rows, proposal);
    }
    var facts = new ArrayList<>(RecordDirectory.trackRecords(snapshot, events, proposal));
    if (events.size() < rows.size()) {
      facts.addAll(
          fileClaims(
              snapshot,
              rows.stream().filter(row -> !row.getFiling().hasEvent()).toList(),
              proposal));
    }
    return facts;
  }

  /** A claim's key includes its patient, so only its ties and moves need the directory. */
  private static List<Fact> fileClaims(Snapshot snapshot, List<Fact> rows, Proposal proposal) {
    ImplausibleDates.checkRows(rows, snapshot.asOf(), proposal);
    var entries = new RecordEntries(snapshot, rows.getFirst().getSourceId(), proposal);
    var zones = new SourceZones(snapshot, rows.getFirst().getSourceId());
    var releases = new EarlierReleases(snapshot, rows.getFirst().getSourceId(), zones);
    var zoneChanges = new TimeZoneChanges(zones, entries, /* isClaimsSource= */ true);
    List<Fact> facts =
        new ClaimReplacements(snapshot, rows.getFirst().getSourceId(), entries, releases, proposal)
            .addRetractions(rows);
    facts = zoneChanges.compareWithStored(zoneChanges.alignRows(facts), proposal);
    new UnmatchedChanges(facts, entries, proposal).disputeRecords();
    OmittedComponents.disputeComponents(facts, entries, proposal, /* isClaimsSource= */ true);
    facts = new ResentRows(snapshot, entries, releases, proposal).markRows(facts);
    facts =
        new LineVersions(snapshot, entries, proposal).compareVersions(facts, ClaimMoves::formatKey);
    facts = ResentRows.removeMarked(facts);
    facts = RevisionTies.breakClaimTies(snapshot, facts, entries, releases, proposal);
    facts = GroupVersions.alignRevisions(facts, entries);
    facts = new FutureVersions(snapshot, entries, proposal).disputeClaims(facts);
    facts = RecordVersions.orderClaimVersions(snapshot, facts, entries, releases, proposal);
    var withdrawals =
        new ArrayList<>(
            new MergedClaimComparer(snapshot, rows.getFirst().getSourceId(), entries, proposal)
                .compareRows(facts));
    withdrawals.addAll(
        new ClaimMoves(snapshot, facts, entries, proposal).listWithdrawals(releases, zones));
    entries.proposeChanges();
    return CompletedRecords.completeFacts(
        CompletedRecords.selectRows(rows),
        releases.replaceVariants(
            facts,
            Stream.concat(facts.stream().map(FactContents::removeFiling), withdrawals.stream())
                .toList(),
            entries::readRecords),
        repeated -> entries.readRecords(repeated.stream().map(RecordKey::of).distinct().toList()));
  }
}
