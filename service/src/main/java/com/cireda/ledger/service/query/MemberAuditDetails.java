package com.cireda.ledger.service.query;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.AuditDetails;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.base.Suppliers;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Derives one member's view of the audit records of batches, from engine version 5. A batch's
 * stored detail has only its first changes, so the member's own come from the catalog's history.
 */
final class MemberAuditDetails {
  private final Snapshot snapshot;
  private final String memberId;
  private final Supplier<SetMultimap<Long, String>> visitIdsByChangeTime;

  MemberAuditDetails(Snapshot snapshot, String memberId) {
    this.snapshot = snapshot;
    this.memberId = memberId;
    visitIdsByChangeTime =
        Suppliers.memoize(
            () -> snapshot.catalog().getSchedule().indexVisitChanges(memberId, snapshot.asOf()));
  }

  /** {@code audit} names several members. */
  String deriveDetail(AuditRecord audit) {
    String sharedPart = AuditDetails.findSharedPart(audit);
    if (sharedPart == null
        || !snapshot.getEnvironment().isEnabled(EngineFeature.MEMBER_AUDIT_DETAILS)) {
      return audit.getDetail();
    }
    long systemTime = audit.getSystemTime();
    Stream<String> visits =
        visitIdsByChangeTime.get().get(systemTime).stream()
            .map(id ->
                Objects.requireNonNull(snapshot.catalog().getSchedule().getVisit(id, systemTime)))
            .map(AuditDetails::describeVisit);
    return AuditDetails.joinParts(
        Streams.concat(Stream.of(sharedPart), describeChange(systemTime), visits));
  }

  private Stream<String> describeChange(long systemTime) {
    Member member = snapshot.rewindTo(systemTime).findMember(memberId);
    if (member == null) {
      return Stream.empty();
    }
    Member previous = snapshot.rewindTo(systemTime - 1).findMember(memberId);
    Set<Identifier> earlier =
        previous == null ? Set.of() : Set.copyOf(previous.getIdentifiersList());
    return Stream.concat(
        AuditDetails.describeEdits(previous, member),
        member.getIdentifiersList().stream()
            .filter(identifier -> !earlier.contains(identifier))
            .map(this::describeLink));
  }

  private String describeLink(Identifier identifier) {
    var link = Link.newBuilder().setIdentifier(identifier);
    snapshot
        .catalog()
        .getMatchIndexes()
        .getGrades()
        .findLinkRule(identifier)
        .ifPresent(link::setRule);
    return AuditDetails.describeLink(link.build(), /* namesMember= */ false);
  }
}
