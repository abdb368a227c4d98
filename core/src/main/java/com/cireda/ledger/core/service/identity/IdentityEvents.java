package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.IdentityChange;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DemographicMatch;
import com.cireda.ledger.core.patient.IdentityEvent;
import com.cireda.ledger.core.patient.IdentityEvent.Kind;
import com.cireda.ledger.core.patient.PatientStatement;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a source's merges and links into the ledger's merges and splits.
 *
 * <p>A change id names the pair of patient ids, the event's time and its kind. So the ledger's own
 * history tells whether an event is repeated or outdated, and whether a pair was linked or merged.
 */
record IdentityEvents(Snapshot snapshot, String sourceId) {
  /** What an event needs next. */
  sealed interface Step {
    record None() implements Step {}

    /**
     * An unlinked id first becomes a member. Merging that records the change, so that it can be
     * traced and undone.
     */
    record Enrol(List<Member> members) implements Step {}

    record Change(IdentityChange change) implements Step {}
  }

  Step planStep(IdentityEvent event, boolean enroll) {
    String prefix = formatChangePrefix(event.patientId(), event.otherPatientId());
    var change =
        IdentityChange.newBuilder()
            .setChangeId(
                String.format(
                    Locale.ROOT,
                    "%s%012d-%s",
                    prefix,
                    Math.max(0, TimeUnit.MICROSECONDS.toSeconds(event.occurredAt())),
                    event.kind()))
            .setReason(
                event.kind().name().toLowerCase(Locale.ROOT)
                    + " of patient ids reported by source "
                    + sourceId);
    IdentityChange latest = findLatestChange(prefix);
    if (event.patientId().equals(event.otherPatientId())
        || (latest != null && latest.getChangeId().compareTo(change.getChangeId()) >= 0)) {
      return new Step.None();
    }
    if (snapshot.hasSameHolder(sourceId, event.patientId(), event.otherPatientId())) {
      return event.kind() == Kind.UNLINK
          ? planUnlink(change, latest, Objects.requireNonNull(findMember(event.patientId())))
          : new Step.None();
    }
    return event.kind() == Kind.UNLINK ? new Step.None() : planJoin(event, change, enroll);
  }

  /**
   * Returns the ids that this source had merged with {@code patientId} by {@code eventSecond},
   * directly or through others. After a link or a steward's merge the source still keeps a record
   * per id, so those do not count.
   */
  List<String> listMergedIds(String patientId, long eventSecond) {
    Member member = findMember(patientId);
    List<String> mergedIds = new ArrayList<>(List.of(patientId));
    for (int index = 0; member != null && index < mergedIds.size(); index++) {
      for (Identifier other : member.getIdentifiersList()) {
        if (other.getSourceId().equals(sourceId) && !mergedIds.contains(other.getPatientId())) {
          IdentityChange change =
              findLatestChange(formatChangePrefix(mergedIds.get(index), other.getPatientId()));
          if (change != null
              && (hasKind(change, Kind.MERGE) || hasKind(change, Kind.RENAME))
              && getEventSecond(change) <= eventSecond) {
            mergedIds.add(other.getPatientId());
          }
        }
      }
    }
    return mergedIds.subList(1, mergedIds.size());
  }

  Identifier toIdentifier(String patientId) {
    return Identifier.newBuilder().setSourceId(sourceId).setPatientId(patientId).build();
  }

  private Step planJoin(IdentityEvent event, IdentityChange.Builder change, boolean enroll) {
    Member kept = findMember(event.patientId());
    Member other = findMember(event.otherPatientId());
    requireSamePerson(event);
    String keptTransientId = sourceId + ":" + event.patientId();
    String otherTransientId = sourceId + ":" + event.otherPatientId();
    if (kept == null || other == null) {
      boolean enrolsKept =
          enroll
              && (other == null || event.kind() != Kind.RENAME)
              && snapshot.findMember(event.patientId()) == null;
      if (kept == null && other == null && !enrolsKept) {
        throw new LedgerException(
            Code.IDENTIFIER_NOT_LINKED,
            "neither patient id is linked to a member; enroll one of them and replay");
      }
      var members = new ArrayList<Member>();
      if (kept == null) {
        members.add(
            createMember(
                enrolsKept ? event.patientId() : keptTransientId, event.patientId(), event));
      }
      if (other == null) {
        members.add(createMember(otherTransientId, event.otherPatientId(), event));
      }
      return new Step.Enrol(members);
    }
    boolean keptIsTransient = kept.getMemberId().equals(keptTransientId);
    if (event.kind() == Kind.RENAME
        && !keptIsTransient
        && !other.getMemberId().equals(otherTransientId)) {
      throw new LedgerException(
          Code.IDENTIFIER_TAKEN,
          "the new patient id already belongs to member '%s', and the old one to '%s'; a steward must decide whether to merge them"
              .formatted(kept.getMemberId(), other.getMemberId()));
    }
    return new Step.Change(
        change
            .setFromMemberId((keptIsTransient ? kept : other).getMemberId())
            .setIntoMemberId((keptIsTransient ? other : kept).getMemberId())
            .build());
  }

  private void requireSamePerson(IdentityEvent event) {
    String otherId = event.otherPatientId();
    if (PatientStatement.Id.isQualified(otherId)
        && findMember(otherId) == null
        && !getPatient(otherId).hasIdentifier()) {
      throw new LedgerException(
          Code.IDENTIFIER_NOT_LINKED,
          "patient '"
              + otherId
              + "' is unknown, and its number belongs to a patient of another authority; a steward must decide which is meant");
    }
    var match = DemographicMatch.of(getDemographics(event.patientId()), getDemographics(otherId));
    // One mistyped field is the usual reason for a duplicate.
    if (match.isContradiction()
        && !(match.isSingleError() && match.name() == DemographicMatch.Agreement.SAME)) {
      throw new LedgerException(
          Code.IDENTIFIER_TAKEN,
          "the demographics (%s) of patients '%s' and '%s' contradict each other; a steward must decide whether to merge them"
              .formatted(match.describeDifferences(), event.patientId(), otherId));
    }
  }

  /** Returns every identifier that the link moved, including those of other sources. */
  private static Step planUnlink(
      IdentityChange.Builder change, @Nullable IdentityChange link, Member member) {
    if (link == null || !hasKind(link, Kind.LINK)) {
      throw new LedgerException(
          Code.IDENTIFIER_NOT_LINKED,
          "the patients were not joined by a link from this source, and an unlink does not undo a merge; a steward must decide whether to split member '"
              + member.getMemberId()
              + "'");
    }
    return new Step.Change(
        change
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId(member.getMemberId())
            .setIntoMemberId(link.getFromMemberId())
            .addAllIdentifiers(
                link.getIdentifiersList().stream()
                    .filter(member.getIdentifiersList()::contains)
                    .toList())
            .build());
  }

  private Member createMember(String memberId, String patientId, IdentityEvent event) {
    if (snapshot.findMember(memberId) != null) {
      throw new LedgerException(
          Code.IDENTIFIER_TAKEN,
          "member '"
              + memberId
              + "' exists; link patient '"
              + patientId
              + "' with POST /v1/members");
    }
    Demographics demographics =
        getDemographics(event.otherPatientId()).toBuilder()
            .mergeFrom(getDemographics(event.patientId()))
            .build();
    return Member.newBuilder()
        .setMemberId(memberId)
        .setDemographics(PatientPlan.toMemberDemographics(demographics))
        .addIdentifiers(toIdentifier(patientId))
        .build();
  }

  private Demographics getDemographics(String patientId) {
    Member member = findMember(patientId);
    return member == null ? getPatient(patientId).getCurrent() : member.getDemographics();
  }

  private SourcePatient getPatient(String patientId) {
    return snapshot.catalog().getDirectory().getSourcePatients().get(sourceId, patientId);
  }

  private @Nullable Member findMember(String patientId) {
    String holder = snapshot.getHolder(sourceId, patientId);
    return Keys.isMember(holder) ? snapshot.getMember(holder) : null;
  }

  private String formatChangePrefix(String patientId, String otherPatientId) {
    String pair = Stream.of(patientId, otherPatientId).sorted().collect(Collectors.joining("\n"));
    return "feed-" + Keys.computeDigest(sourceId + "\n" + pair) + "-";
  }

  /** Within one second, the kinds sort as LINK, MERGE, RENAME, UNLINK. */
  private @Nullable IdentityChange findLatestChange(String prefix) {
    IdentityChange latest = null;
    while (true) {
      List<IdentityChange> page =
          snapshot
              .catalog()
              .getDirectory()
              .listChanges(prefix, latest == null ? "" : latest.getChangeId(), snapshot.asOf(), 64);
      if (page.isEmpty()) {
        return latest;
      }
      latest = page.getLast();
    }
  }

  private static long getEventSecond(IdentityChange change) {
    return Long.parseLong(change.getChangeId().replaceFirst(".*-(\\d+)-\\w+", "$1"));
  }

  private static boolean hasKind(IdentityChange change, Kind kind) {
    return change.getChangeId().endsWith("-" + kind);
  }
}
