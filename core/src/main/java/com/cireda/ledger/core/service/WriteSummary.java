package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.AuditRecord;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Link;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.patient.PatientStatement;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Reads from a planned entry what its audit record says: whom it concerns and what it changes. */
public final class WriteSummary {
  private static final int MAX_LISTED_COUNT = 10;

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
        .map(slice -> StoredReview.parseMemberId(slice.getReviewResolution().getReviewId()))
        .forEach(holders::add);
    return holders.stream().filter(id -> !id.isEmpty() && Keys.isMember(id)).toList();
  }

  /** Names changed fields, but not their values, which the member's history has. */
  private String describeWrite(String target, int memberCount) {
    Stream<String> edits =
        change.hasIdentityChange()
            ? Stream.of(getChangeId() + ": " + change.getIdentityChange().getReason())
            : change.getMembersList().stream().flatMap(this::describeEdits);
    Stream<String> links =
        change.getLinksList().stream().map(link -> describeLink(link, memberCount));
    Stream<String> visits =
        change.getVisitsList().stream()
            .map(visit ->
                "%svisit %s of %s"
                    .formatted(
                        visit.getCancelled() ? "cancelled " : "",
                        visit.getVisitId(),
                        visit.getClinicianId()));
    List<String> parts =
        Streams.concat(
                Stream.of(
                    target,
                    memberCount > 1 && !change.hasIdentityChange()
                        ? "among " + memberCount + " members"
                        : ""),
                edits,
                links,
                visits)
            .filter(part -> !part.isEmpty())
            .distinct()
            .toList();
    return String.join("; ", Iterables.limit(parts, MAX_LISTED_COUNT))
        + (parts.size() > MAX_LISTED_COUNT
            ? "; and " + (parts.size() - MAX_LISTED_COUNT) + " more"
            : "");
  }

  private static String describeLink(Link link, int memberCount) {
    return "linked "
        + link.getIdentifier().getSourceId()
        + '/'
        + link.getIdentifier().getPatientId()
        + (memberCount > 1 ? " to " + link.getMemberId() : "")
        + (link.hasRule()
            ? " by %s under match policy %s"
                .formatted(link.getRule().getIdentifierType(), link.getRule().getPolicyVersion())
            : "");
  }

  private Stream<String> describeEdits(Member member) {
    Member previous = snapshot.findMember(member.getMemberId());
    if (previous == null) {
      return Stream.of("enrolled");
    }
    Demographics before = previous.getDemographics();
    Demographics after = member.getDemographics();
    return Stream.concat(
            Demographics.getDescriptor().getFields().stream()
                .filter(field -> !before.getField(field).equals(after.getField(field)))
                .map(FieldDescriptor::getJsonName),
            Sets.symmetricDifference(
                    Set.copyOf(previous.getStrongIdsList()), Set.copyOf(member.getStrongIdsList()))
                .stream()
                .map(PatientStatement::getStrongIdType)
                .sorted())
        .map(field -> "changed " + field);
  }
}
