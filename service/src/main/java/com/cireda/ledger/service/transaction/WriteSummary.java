package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.model.Visit;
import com.google.common.collect.Streams;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads from a planned entry what its audit record says: whom it concerns and what it changes. */
public final class WriteSummary {
  private final Snapshot snapshot;
  private final Proposal proposal;
  private final CatalogChange change;

  public WriteSummary(Snapshot snapshot, Proposal proposal) {
    this.snapshot = snapshot;
    this.proposal = proposal;
    change =
        Objects.requireNonNullElse(
            proposal.buildCatalogChange(), CatalogChange.getDefaultInstance());
  }

  /** Adds the members and, if {@code describesWrite}, appends the changes to the detail. */
  public AuditRecord completeRecord(AuditRecord.Builder record, boolean describesWrite) {
    List<String> memberIds = listMemberIds();
    if (describesWrite) {
      record.setDetail(describeWrite(record.getDetail(), memberIds.size()));
    }
    if (record.getMemberId().isEmpty() && record.getMemberIdsCount() == 0) {
      if (memberIds.size() == 1) {
        record.setMemberId(memberIds.getFirst());
      } else {
        record.addAllMemberIds(memberIds);
      }
    }
    return record.setChangeId(getChangeId()).build();
  }

  private String getChangeId() {
    return change.getIdentityChange().getChangeId();
  }

  private List<String> listMemberIds() {
    var holders = new LinkedHashSet<String>();
    change.getMembersList().forEach(member -> holders.add(member.getMemberId()));
    holders.addAll(change.getDistinctMemberIdsList());
    change.getSourcePatientsList().forEach(patient -> holders.add(patient.getMemberId()));
    for (Visit visit : change.getVisitsList()) {
      holders.add(visit.getMemberId());
      Visit previous =
          snapshot.catalog().getSchedule().getVisit(visit.getVisitId(), snapshot.asOf());
      if (previous != null) {
        holders.add(previous.getMemberId());
      }
    }
    String sourceId = change.getProgress().getSourceId();
    for (String id : change.getProgress().getResolvedIdsList()) {
      QuarantineItem item = snapshot.catalog().getQuarantine().get(sourceId, id, snapshot.asOf());
      if (item != null) {
        item.getPatientIdsList()
            .forEach(patientId -> holders.add(snapshot.getHolder(sourceId, patientId)));
      }
    }
    proposal
        .streamSlices()
        .filter(Slice.Builder::hasReviewResolution)
        .map(slice -> ReviewIds.parseMemberId(slice.getReviewResolution().getReviewId()))
        .forEach(holders::add);
    return holders.stream().filter(id -> !id.isEmpty() && Keys.isMember(id)).toList();
  }

  private String describeWrite(String target, int memberCount) {
    Stream<String> edits =
        change.hasIdentityChange()
            ? Stream.of(getChangeId() + ": " + change.getIdentityChange().getReason())
            : change.getMembersList().stream()
                .flatMap(member ->
                    AuditDetails.describeEdits(snapshot.findMember(member.getMemberId()), member));
    return AuditDetails.joinParts(
        Streams.concat(
            Stream.of(
                target,
                memberCount > 1 && !change.hasIdentityChange()
                    ? AuditDetails.describeMemberCount(memberCount)
                    : ""),
            edits,
            change.getLinksList().stream()
                .map(link -> AuditDetails.describeLink(link, memberCount > 1)),
            change.getVisitsList().stream().map(AuditDetails::describeVisit)));
  }
}
