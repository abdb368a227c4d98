package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Link;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads from a planned entry what its audit record says: whom it concerns and what it changes. */
final class WriteSummary {
  private static final int MAX_LISTED_COUNT = 10;

  private final Snapshot snapshot;
  private final Proposal proposal;
  private final CatalogChange change;

  WriteSummary(Snapshot snapshot, Proposal proposal) {
    this.snapshot = snapshot;
    this.proposal = proposal;
    change =
        Objects.requireNonNullElse(
            proposal.buildCatalogChange(), CatalogChange.getDefaultInstance());
  }

  String getChangeId() {
    return change.getIdentityChange().getChangeId();
  }

  List<String> listMemberIds() {
    var holders = new LinkedHashSet<String>();
    change.getMembersList().forEach(member -> holders.add(member.getMemberId()));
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
  String describeWrite(String target, int memberCount) {
    Stream<String> edits =
        change.hasIdentityChange()
            ? Stream.of(getChangeId() + ": " + change.getIdentityChange().getReason())
            : change.getMembersList().stream().flatMap(this::describeEdits);
    Stream<String> links =
        change.getLinksList().stream()
            .map(Link::getIdentifier)
            .map(id -> "linked " + id.getSourceId() + '/' + id.getPatientId());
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

  private Stream<String> describeEdits(Member member) {
    Member previous = snapshot.findMember(member.getMemberId());
    if (previous == null) {
      return Stream.of("enrolled");
    }
    Demographics before = previous.getDemographics();
    Demographics after = member.getDemographics();
    return Demographics.getDescriptor().getFields().stream()
        .filter(field -> !before.getField(field).equals(after.getField(field)))
        .map(field -> "changed " + field.getJsonName());
  }
}
