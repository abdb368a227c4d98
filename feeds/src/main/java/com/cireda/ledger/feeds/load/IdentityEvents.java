package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Instruction.IdentityEvent;
import com.cireda.ledger.feeds.Instruction.IdentityEvent.Kind;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a source's merges and links into the ledger's merges and splits.
 *
 * <p>A change id names the pair of patient ids, the event's time and its kind. So the ledger's own
 * history tells whether an event is repeated or outdated, and whether a pair was linked or merged.
 */
final class IdentityEvents {
  private final SourceSession session;
  private final boolean enroll;

  IdentityEvents(SourceSession session, boolean enroll) {
    this.session = session;
    this.enroll = enroll;
  }

  /** Returns whether the ledger changed. */
  boolean applyEvent(IdentityEvent event) {
    if (event.patientId().equals(event.otherPatientId())) {
      return false;
    }
    String prefix = formatChangePrefix(event.patientId(), event.otherPatientId());
    String changeId =
        String.format(Locale.ROOT, "%s%012d-%s", prefix, event.eventSecond(), event.kind());
    JsonNode latest = findLatestChange(prefix);
    if (latest != null && latest.path("changeId").asText().compareTo(changeId) >= 0) {
      return false;
    }
    Identifier kept = session.toIdentifier(event.patientId());
    Identifier other = session.toIdentifier(event.otherPatientId());
    Map<Identifier, String> links = session.admin().lookUpLinks(List.of(kept, other));
    boolean joined = links.containsKey(kept) && links.get(kept).equals(links.get(other));
    if (event.kind() == Kind.UNLINK && joined) {
      undoLink(changeId, latest, Objects.requireNonNull(links.get(kept)));
      return true;
    }
    if (event.kind() == Kind.UNLINK || joined) {
      return false;
    }
    joinPatients(event, changeId, links.get(kept), links.get(other));
    return true;
  }

  /**
   * Returns the ids that this source has merged with {@code patientId}, directly or through others.
   * After a link or a steward's merge the source still keeps a record per id, so those do not
   * count.
   */
  List<String> listMergedIds(String patientId) {
    Identifier identifier = session.toIdentifier(patientId);
    String memberId = session.admin().lookUpLinks(List.of(identifier)).get(identifier);
    if (memberId == null) {
      return List.of();
    }
    List<Identifier> candidates = listIdentifiers(memberId);
    List<String> mergedIds = new ArrayList<>(List.of(patientId));
    for (int index = 0; index < mergedIds.size(); index++) {
      for (Identifier other : candidates) {
        if (other.sourceId().equals(session.sourceId()) && !mergedIds.contains(other.patientId())) {
          JsonNode change =
              findLatestChange(formatChangePrefix(mergedIds.get(index), other.patientId()));
          if (change != null && (hasKind(change, Kind.MERGE) || hasKind(change, Kind.RENAME))) {
            mergedIds.add(other.patientId());
          }
        }
      }
    }
    return mergedIds.subList(1, mergedIds.size());
  }

  private String formatChangePrefix(String patientId, String otherPatientId) {
    String pair = Stream.of(patientId, otherPatientId).sorted().collect(Collectors.joining("\n"));
    return "feed-" + LoadItem.computeDigest(session.sourceId() + "\n" + pair) + "-";
  }

  /** Within one second, the kinds sort as LINK, MERGE, RENAME, UNLINK. */
  private @Nullable JsonNode findLatestChange(String prefix) {
    return session
        .admin()
        .getAllPages(Request.formatPath("/v1/identity/changes?prefix=%s", prefix), "changes")
        .stream()
        .max(Comparator.comparing(change -> change.path("changeId").asText()))
        .orElse(null);
  }

  private static boolean hasKind(JsonNode change, Kind kind) {
    return change.path("changeId").asText().endsWith("-" + kind);
  }

  private List<Identifier> listIdentifiers(String memberId) {
    return session.findMember(memberId).orElseThrow().identifiers();
  }

  /**
   * An unlinked id first becomes a transient member. Merging that, instead of adding the id to the
   * other member, records the change, so that it can be traced and undone.
   */
  private void joinPatients(
      IdentityEvent event,
      String changeId,
      @Nullable String keptMemberId,
      @Nullable String otherMemberId) {
    Instruction.Patient survivor =
        event.survivor() != null
            ? event.survivor()
            : Enrolment.createUndescribed(event.patientId());
    if (keptMemberId == null
        && enroll
        && (otherMemberId == null || event.kind() != Kind.RENAME)
        && session.findMember(event.patientId()).isEmpty()) {
      keptMemberId = createMember(event.patientId(), event.patientId(), survivor);
    }
    if (keptMemberId == null && otherMemberId == null) {
      throw new InvalidRecordException(
          "neither patient id is linked to a member; enroll one of them and replay");
    }
    String keptTransientId = formatTransientId(event.patientId());
    String otherTransientId = formatTransientId(event.otherPatientId());
    String kept =
        keptMemberId != null
            ? keptMemberId
            : createMember(keptTransientId, event.patientId(), survivor);
    String other =
        otherMemberId != null
            ? otherMemberId
            : createMember(otherTransientId, event.otherPatientId(), survivor);
    boolean keptIsTransient = kept.equals(keptTransientId);
    if (event.kind() == Kind.RENAME && !keptIsTransient && !other.equals(otherTransientId)) {
      throw new InvalidRecordException(
          "the new patient id already belongs to member '%s', and the old one to '%s'; a steward must decide whether to merge them"
              .formatted(kept, other));
    }
    session
        .admin()
        .mergeMembers(
            new Merge(
                changeId,
                keptIsTransient ? kept : other,
                keptIsTransient ? other : kept,
                formatReason(event.kind())));
  }

  /** Returns every identifier that the link moved, including those of other sources. */
  private void undoLink(String changeId, @Nullable JsonNode link, String memberId) {
    if (link == null || !hasKind(link, Kind.LINK)) {
      throw new InvalidRecordException(
          "the patients were not joined by a link from this source, and an unlink does not undo a merge; a steward must decide whether to split member '"
              + memberId
              + "'");
    }
    String formerMemberId = link.required("fromMemberId").asText();
    List<Identifier> current = listIdentifiers(memberId);
    List<Identifier> moved =
        link.required("identifiers")
            .valueStream()
            .map(identifier -> Json.MAPPER.convertValue(identifier, Identifier.class))
            .filter(current::contains)
            .toList();
    session
        .admin()
        .splitMember(
            new Split(changeId, memberId, moved, formerMemberId, formatReason(Kind.UNLINK)));
  }

  private String createMember(String memberId, String patientId, Instruction.Patient demographics) {
    session
        .admin()
        .enrollMembers(
            List.of(Enrolment.toMember(memberId, demographics, session.toIdentifier(patientId))));
    return memberId;
  }

  private String formatTransientId(String patientId) {
    return session.sourceId() + ":" + patientId;
  }

  private String formatReason(Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT)
        + " of patient ids reported by source "
        + session.sourceId();
  }
}
