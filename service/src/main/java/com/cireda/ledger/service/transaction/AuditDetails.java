package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Visit;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text of an audit record's {@code detail}. */
public final class AuditDetails {
  private static final int MAX_LISTED_COUNT = 10;
  private static final Pattern MEMBER_COUNT = Pattern.compile("(^|; )among \\d+ members(?=; |$)");

  private AuditDetails() {}

  /**
   * Returns the start of a batch's detail, which concerns all of its members. Returns null if
   * {@code record}, which names several members, is of a read, a merge, a split or a resolution.
   */
  public static @Nullable String findSharedPart(AuditRecord record) {
    String detail = record.getDetail();
    if (record.getOperation().equals("confirmPatients")) {
      // The source's id precedes the list of its patient ids.
      return detail.split(": \\[", 2)[0];
    }
    if (record.getOperation().equals("linkPatients") && !detail.startsWith("among ")) {
      // A steward's links have only their count and the reason.
      return detail;
    }
    Matcher count = MEMBER_COUNT.matcher(detail);
    return record.getChangeId().isEmpty() && count.find() ? detail.substring(0, count.end()) : null;
  }

  /** Separates the shared part of a batch's detail from the changes of its members. */
  static String describeMemberCount(int memberCount) {
    return "among " + memberCount + " members";
  }

  /** Omits empty and repeated parts, and only counts those past the limit. */
  public static String joinParts(Stream<String> candidates) {
    List<String> parts = candidates.filter(part -> !part.isEmpty()).distinct().toList();
    return String.join("; ", Iterables.limit(parts, MAX_LISTED_COUNT))
        + (parts.size() > MAX_LISTED_COUNT
            ? "; and " + (parts.size() - MAX_LISTED_COUNT) + " more"
            : "");
  }

  public static String describeVisit(Visit visit) {
    return "%svisit %s of %s"
        .formatted(
            visit.getCancelled() ? "cancelled " : "", visit.getVisitId(), visit.getClinicianId());
  }

  public static String describeLink(Link link, boolean namesMember) {
    return "linked "
        + link.getIdentifier().getSourceId()
        + '/'
        + link.getIdentifier().getPatientId()
        + (namesMember ? " to " + link.getMemberId() : "")
        + (link.hasRule()
            ? " by %s under match policy %s"
                .formatted(link.getRule().getIdentifierType(), link.getRule().getPolicyVersion())
            : "");
  }

  /** Names changed fields, but not their values, which the member's history has. */
  public static Stream<String> describeEdits(@Nullable Member previous, Member member) {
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
