package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.SourceZones;
import com.cireda.ledger.core.service.legacy.EarlierReleases;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Files the rows of a claims source. */
public final class ClaimDirectory {
  private ClaimDirectory() {}

  /** A claim's key includes its patient, so only its ties and moves need the directory. */
  public static List<Fact> trackClaims(Snapshot snapshot, List<Fact> rows, Proposal proposal) {
    ImplausibleDates.checkRows(rows, snapshot.asOf(), proposal);
    var entries = new RecordEntries(snapshot, rows.getFirst().getSourceId(), proposal);
    var zones = new SourceZones(snapshot, rows.getFirst().getSourceId());
    var releases = new EarlierReleases(snapshot, rows.getFirst().getSourceId(), zones);
    var zoneChanges = new TimeZoneChanges(zones, entries, /* isClaimsSource= */ true);
    List<Fact> facts = zoneChanges.compareWithStored(zoneChanges.alignRows(rows), proposal);
    facts = RevisionTies.breakClaimTies(facts, entries, releases, proposal);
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
    return releases.replaceVariants(
        facts,
        Stream.concat(facts.stream().map(RecordDirectory::removeFiling), withdrawals.stream())
            .toList(),
        entries::readRecords);
  }
}
