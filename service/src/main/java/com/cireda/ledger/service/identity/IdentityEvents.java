package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.patient.IdentityEvent.Kind;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.PatientPair;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.base.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns a source's merges and links into the ledger's merges and splits. */
record IdentityEvents(Snapshot snapshot, String sourceId) {
  private static final int MAX_MEMBER_ID_BYTES = 128;

  /** What an event needs next. */
  sealed interface Step {
    /** The pair is saved all the same, so that the event is known when it is repeated. */
    record None(PatientPair pair) implements Step {}

    /**
     * An unlinked id first becomes a member. Merging that records the change, so that it can be
     * traced and undone.
     */
    record Enrol(List<Member> members) implements Step {}

    record Change(IdentityChange change, PatientPair pair) implements Step {}
  }

  /** {@code mayEnroll} is the caller's right, and {@code enroll} its request. */
  Step planStep(IdentityEvent event, boolean enroll, boolean mayEnroll) {
    var pairs = new PatientPairs(snapshot, sourceId);
    PatientPairs.Update update = pairs.addEvent(event);
    PatientPair pair = update.pair();
    boolean isUnlink = event.kind() == Kind.UNLINK;
    if (!update.isNew()
        || event.patientId().equals(event.otherPatientId())
        || snapshot.hasSameHolder(sourceId, event.patientId(), event.otherPatientId())
            != isUnlink) {
      return new Step.None(pair);
    }
    IdentityChange.Builder change =
        (isUnlink ? planUnlink(event, mayEnroll) : IdentityChange.newBuilder())
            .setChangeId(pairs.createChangeId(pair, event))
            .setReason(
                event.kind().name().toLowerCase(Locale.ROOT)
                    + " of patient ids reported by source "
                    + sourceId);
    if (!isUnlink
        && snapshot.catalog().getDirectory().getPatientPair(pair.getPairId(), snapshot.asOf())
            == null
        && mayRepeatUnrecordedEvent(event)) {
      throw new LedgerException(
          Code.IDENTIFIER_TAKEN,
          "patients '%s' and '%s' were one member when an earlier release may have received this event, and have been split since; a steward must decide whether to merge them"
              .formatted(event.patientId(), event.otherPatientId()));
    }
    PatientPair changed =
        pair.toBuilder()
            .setLinkChangeId(event.kind() == Kind.LINK ? change.getChangeId() : "")
            .build();
    return isUnlink
        ? new Step.Change(change.build(), changed)
        : planJoin(event, change, changed, enroll);
  }

  /**
   * Returns the ids that this source had merged with {@code patientId} by {@code eventSecond},
   * directly or through others. After a link or a steward's merge the source still keeps a record
   * per id, so those do not count.
   */
  List<String> listMergedIds(String patientId, long eventSecond) {
    Member member = findMember(patientId);
    return member == null
        ? List.of()
        : MergedIds.listIds(snapshot, member, toIdentifier(patientId), eventSecond);
  }

  /** Releases before 0.3.0 did not record an event that changed nothing. */
  private boolean mayRepeatUnrecordedEvent(IdentityEvent event) {
    long upgradedAt =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.INDEXED_MERGES);
    if (event.occurredAt() >= upgradedAt || upgradedAt > snapshot.asOf()) {
      return false;
    }
    Snapshot earlier = snapshot.rewindTo(upgradedAt - 1);
    List<Identifier> both =
        List.of(toIdentifier(event.patientId()), toIdentifier(event.otherPatientId()));
    return both.stream()
        .map(id -> earlier.getHolder(sourceId, id.getPatientId()))
        .filter(Keys::isMember)
        .flatMap(holder -> new MemberHistory(earlier, holder).streamVersions())
        .anyMatch(version -> version.member().getIdentifiersList().containsAll(both));
  }

  Identifier toIdentifier(String patientId) {
    return Identifier.newBuilder().setSourceId(sourceId).setPatientId(patientId).build();
  }

  private Step planJoin(
      IdentityEvent event, IdentityChange.Builder change, PatientPair pair, boolean enroll) {
    Member kept = findMember(event.patientId());
    Member other = findMember(event.otherPatientId());
    requireSamePerson(event);
    String keptTransientId = formatTransientId(event.patientId());
    String otherTransientId = formatTransientId(event.otherPatientId());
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
                enrolsKept ? event.patientId() : keptTransientId,
                event.patientId(),
                event.otherPatientId()));
      }
      if (other == null) {
        members.add(createMember(otherTransientId, event.otherPatientId(), event.patientId()));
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
            .build(),
        pair);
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
    Optional<String> objection =
        new JoinCheck(snapshot)
            .findObjection(
                toIdentifier(event.patientId()),
                getDemographics(event.patientId()),
                toIdentifier(otherId),
                getDemographics(otherId));
    if (objection.isPresent()) {
      throw new LedgerException(
          Code.IDENTIFIER_TAKEN, objection.get() + "; a steward must decide whether to merge them");
    }
  }

  private IdentityChange.Builder planUnlink(IdentityEvent event, boolean mayEnroll) {
    IdentityChange.Builder change =
        new UnlinkPlan(
                snapshot,
                Objects.requireNonNull(findMember(event.patientId())),
                toIdentifier(event.patientId()),
                toIdentifier(event.otherPatientId()))
            .createChange();
    Member target = snapshot.getMember(change.getIntoMemberId());
    for (String patientId : List.of(event.patientId(), event.otherPatientId())) {
      // Its only identity change is the merge that followed its creation.
      if (!mayEnroll
          && target.getMemberId().equals(formatTransientId(patientId))
          && target.getIdentityVersion() == 2) {
        throw new LedgerException(
            Code.IDENTIFIER_NOT_LINKED,
            "the unlink would enroll patient '%s', and this source may not enroll; a steward must split member '%s'"
                .formatted(patientId, change.getFromMemberId()));
      }
    }
    return change;
  }

  private String formatTransientId(String patientId) {
    String memberId = sourceId + ":" + patientId;
    return Utf8.encodedLength(memberId) <= MAX_MEMBER_ID_BYTES
        ? memberId
        : "patient:" + Keys.computeDigest(memberId);
  }

  private Member createMember(String memberId, String patientId, String otherPatientId) {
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
        getDemographics(otherPatientId).toBuilder()
            .clearDeceasedAt()
            .mergeFrom(getDemographics(patientId))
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
}
