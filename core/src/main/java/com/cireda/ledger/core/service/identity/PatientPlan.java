package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.IndexBuild;
import com.cireda.ledger.core.model.Link;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DeathReports;
import com.cireda.ledger.core.patient.DemographicMatch;
import com.cireda.ledger.core.patient.LifeDates;
import com.cireda.ledger.core.patient.PatientOutcome;
import com.cireda.ledger.core.patient.PatientOutcome.Status;
import com.cireda.ledger.core.patient.PatientStatement;
import com.cireda.ledger.core.patient.PatientStatement.Purpose;
import com.cireda.ledger.core.patient.Reconciliation;
import com.cireda.ledger.core.patient.UpdateTimes;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.SourceZones;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one request's statements, in order, to a snapshot. A patient number belongs to the first
 * authority that uses it, so ids that were stored without one stay valid. The same number from
 * another authority is another patient id.
 */
final class PatientPlan {
  /** Far below the limit of a member, which would refuse the whole request. */
  private static final int MAX_PLAIN_LINK_COUNT = 200;

  private final Snapshot snapshot;
  private final String sourceId;
  private final DoubtedLinks doubtedLinks;
  private final PatientService.Options options;
  private final Map<String, SourcePatient> storedPatients = new HashMap<>();
  private final Map<Identifier, SourcePatient> changedPatients = new LinkedHashMap<>();
  private final Map<String, String> newLinks = new HashMap<>();
  private final Set<String> readMemberIds = new HashSet<>();
  private final Set<Identifier> readIdentifiers = new HashSet<>();
  private final Map<String, Member> changedMembers = new LinkedHashMap<>();
  private final List<AutomaticLinks.Decision> automaticLinks = new ArrayList<>();

  PatientPlan(Snapshot snapshot, String sourceId, PatientService.Options options) {
    this.snapshot = snapshot;
    this.sourceId = snapshot.getSource(sourceId).getSourceId();
    this.options = options;
    doubtedLinks = new DoubtedLinks(snapshot);
  }

  DoubtedLinks getDoubtedLinks() {
    return doubtedLinks;
  }

  PatientOutcome addStatement(PatientStatement statement) {
    List<String> candidates = listCandidates(statement);
    List<String> linked = candidates.stream().filter(id -> findLinkedMember(id) != null).toList();
    String patientId =
        Stream.concat(
                linked.stream(), candidates.stream().filter(id -> getPatient(id).hasIdentifier()))
            .findFirst()
            .orElse(candidates.getFirst());
    Member member = findLinkedMember(patientId);
    if (statement.purpose() == Purpose.LOOKUP) {
      return new PatientOutcome(patientId, member == null ? Status.UNLINKED : Status.LINKED, "");
    }
    if (linked.stream().map(this::findLinkedMember).distinct().count() > 1 && !options.confirm()) {
      return new PatientOutcome(
          patientId,
          Status.CONTRADICTED,
          "the patient ids "
              + linked
              + " belong to different members; a steward must merge them or confirm the first");
    }
    Optional<String> possibleId =
        member != null
            ? Optional.empty()
            : statement.identifiers().stream()
                .map(id -> resolveId(id, statement.demographics()))
                .filter(id -> hasSameBirthDate(id, statement.demographics()))
                .findFirst();
    if (possibleId.isPresent()) {
      return options.confirm()
          ? reconcileStatement(statement, possibleId.get(), findLinkedMember(possibleId.get()))
          : new PatientOutcome(
              possibleId.get(),
              Status.CONTRADICTED,
              "the further identifier '"
                  + possibleId.get()
                  + "' belongs to a member with this birth date but another name; a steward must confirm the person or link patient '"
                  + patientId
                  + "'");
    }
    if (member != null || !options.enroll()) {
      return reconcileStatement(statement, patientId, member);
    }
    Member namesake =
        findMember(snapshot.catalog().getDirectory().resolveMerges(patientId, snapshot.asOf()));
    if (namesake == null) {
      return reconcileStatement(
          statement,
          patientId,
          Member.newBuilder()
              .setMemberId(patientId)
              .setDemographics(toMemberDemographics(getPatient(patientId).getCurrent()))
              .build());
    }
    // Two sources may use one id for different people; an equal id alone must never link them.
    if (options.confirm()
        || (DemographicMatch.of(statement.demographics(), namesake.getDemographics())
                .isConfirmation()
            && !DemographicMatch.of(getPatient(patientId).getCurrent(), namesake.getDemographics())
                .isContradiction())) {
      return reconcileStatement(statement, patientId, namesake);
    }
    if (statement.demographics().equals(Demographics.getDefaultInstance())) {
      return reconcileStatement(statement, patientId, null);
    }
    return new PatientOutcome(
        patientId,
        Status.CONTRADICTED,
        "member '"
            + patientId
            + "' exists, and the birth date, sex and name do not confirm that this is the same person; link the patient with POST /v1/members");
  }

  /** All attempts of a request share {@code enrolments}. */
  Proposal createProposal(EnrolmentPlan enrolments) {
    Proposal proposal =
        enrolments.createProposal(snapshot, MemberPatch.ofMembers(changedMembers.values()));
    claimMembers(proposal);
    addPatientChanges(proposal);
    LinkPlan.addRules(Lists.transform(automaticLinks, AutomaticLinks.Decision::link), proposal);
    automaticLinks.forEach(decision -> decision.claimEvidence(proposal));
    return proposal;
  }

  /**
   * Links the request's plain cases at once, so that their facts need not move later, and returns
   * their patient ids. The matcher decides the others.
   */
  Set<String> linkMatchingPatients(boolean isSnapshotCurrent) {
    if (snapshot.getEnvironment().engineVersion() < 4) {
      return Set.of();
    }
    Multiset<String> strongIds = HashMultiset.create();
    changedPatients.values().forEach(patient -> strongIds.addAll(patient.getStrongIdsList()));
    var finder = new AutomaticLinks(snapshot);
    boolean mayReadOtherMembers =
        isSnapshotCurrent
            && snapshot
                .catalog()
                .getIndexBuilds()
                .isComplete(IndexBuild.Index.MEMBERS, snapshot.asOf());
    var linkedIds = new HashSet<String>();
    for (SourcePatient patient : List.copyOf(changedPatients.values())) {
      Identifier identifier = patient.getIdentifier();
      if (identifier.getSourceId().equals(sourceId)
          && !getStoredPatient(identifier.getPatientId()).hasIdentifier()
          && !patient.getCurrent().hasDeceasedAt()
          && patient.getStrongIdsList().stream().allMatch(id -> strongIds.count(id) == 1)
          && findLinkedMember(identifier.getPatientId()) == null
          && !snapshot.catalog().getProbableMatches().hasFacts(identifier, snapshot.asOf())
          && finder.findLink(patient, mayReadOtherMembers).filter(this::addLink).isPresent()) {
        changedPatients.put(
            identifier, LinkPlan.acceptDescription(patient, automaticLinks.getLast().link()));
        linkedIds.add(identifier.getPatientId());
      }
    }
    return linkedIds;
  }

  private boolean addLink(AutomaticLinks.Decision decision) {
    Link link = decision.link();
    Member member = snapshot.getMember(link.getMemberId());
    if (changedMembers.containsKey(member.getMemberId())
        || member.getIdentifiersCount() + member.getMergedFromCount() >= MAX_PLAIN_LINK_COUNT) {
      return false;
    }
    changedMembers.put(
        member.getMemberId(), member.toBuilder().addIdentifiers(link.getIdentifier()).build());
    automaticLinks.add(decision);
    return true;
  }

  void claimMembers(Proposal proposal) {
    readMemberIds.forEach(memberId -> proposal.claimShared(ClaimKeys.hashMember(memberId)));
  }

  void addPatientChanges(Proposal proposal) {
    readIdentifiers.forEach(id -> proposal.claimShared(ClaimKeys.hashIdentifier(id)));
    storedPatients
        .keySet()
        .forEach(id -> proposal.claimShared(ClaimKeys.hashIdentifier(toIdentifier(id))));
    for (SourcePatient patient : changedPatients.values()) {
      proposal.claimExclusive(ClaimKeys.hashIdentifier(patient.getIdentifier()));
      proposal.editCatalog().addSourcePatients(patient);
      if (patient.getIdentifier().getSourceId().equals(sourceId)) {
        EnrolmentPlan.claimChangedIds(
            getStoredPatient(patient.getIdentifier().getPatientId()).getStrongIdsList(),
            patient.getStrongIdsList(),
            proposal);
      }
    }
  }

  static Demographics toMemberDemographics(Demographics stated) {
    return stated.getSex().isEmpty() ? stated.toBuilder().setSex("unknown").build() : stated;
  }

  /**
   * Returns the patient id of the first identifier, and of each other one that is known to be this
   * person's.
   */
  private List<String> listCandidates(PatientStatement statement) {
    var candidates = new LinkedHashSet<String>();
    for (PatientStatement.Id id : statement.identifiers()) {
      String patientId = resolveId(id, statement.demographics());
      if (candidates.isEmpty()
          || !patientId.equals(id.value())
          || (!id.authority().isEmpty()
              && id.authority().equals(getPatient(patientId).getAuthority()))
          || isConfirmed(patientId, statement.demographics())) {
        candidates.add(patientId);
      }
    }
    return List.copyOf(candidates);
  }

  private String resolveId(PatientStatement.Id id, Demographics stated) {
    if (id.authority().isEmpty()) {
      return id.value();
    }
    String qualifiedId = id.formatQualified();
    SourcePatient qualified = getPatient(qualifiedId);
    if (findLinkedMember(qualifiedId) != null) {
      return qualifiedId;
    }
    if (qualified.hasIdentifier()) {
      String aliasedId = qualified.getAliasOf();
      return aliasedId.isEmpty()
          ? qualifiedId
          : hasOwnLink(id, aliasedId, stated) ? id.value() : aliasedId;
    }
    String owner = getPatient(id.value()).getAuthority();
    // The same number and the same person mean another spelling of the same authority.
    return owner.isEmpty() || owner.equals(id.authority()) || isConfirmed(id.value(), stated)
        ? id.value()
        : qualifiedId;
  }

  /** Returns whether {@code id}, an alias of {@code aliasedId}, is the linked id of that number. */
  private boolean hasOwnLink(PatientStatement.Id id, String aliasedId, Demographics stated) {
    Member member = findLinkedMember(id.value());
    if (member == null) {
      return false;
    }
    SourcePatient number = getPatient(id.value());
    if (number.getAuthority().equals(id.authority())) {
      return true;
    }
    Member aliased = findLinkedMember(aliasedId);
    List<Identifier> both = List.of(toIdentifier(id.value()), toIdentifier(aliasedId));
    if (member.equals(aliased) && !MemberHistory.hasSeparateMembers(snapshot, both)) {
      // The person's earlier records are under aliasedId, and their changes must reach them.
      return false;
    }
    // The aliased patient supplies the fields that the statement omits.
    Demographics person =
        (aliased == null ? getPatient(aliasedId).getCurrent() : aliased.getDemographics())
            .toBuilder().mergeFrom(stated).build();
    if (isConfirmed(id.value(), person)) {
      return number.getAuthority().isEmpty()
          || !DemographicMatch.of(person, number.getCurrent()).isContradiction();
    }
    // No authority has used the number, so only a contradiction shows that it is another person's.
    return number.getAuthority().isEmpty()
        && (aliased == null || hasSharedMember(List.of(member, aliased), both))
        && !DemographicMatch.of(aliased == null ? person : stated, member.getDemographics())
            .isContradiction();
  }

  private boolean hasSharedMember(List<Member> holders, List<Identifier> identifiers) {
    return holders.stream()
        .flatMap(holder -> new MemberHistory(snapshot, holder.getMemberId()).streamVersions())
        .anyMatch(version -> version.member().getIdentifiersList().containsAll(identifiers));
  }

  private boolean hasSameBirthDate(String patientId, Demographics stated) {
    return Optional.ofNullable(findLinkedMember(patientId))
        .map(member -> DemographicMatch.of(stated, member.getDemographics()))
        .filter(match ->
            match.birthDate() == DemographicMatch.Agreement.SAME && !match.isContradiction())
        .isPresent();
  }

  private boolean isConfirmed(String patientId, Demographics stated) {
    Member member = findLinkedMember(patientId);
    return DemographicMatch.of(
            stated, member == null ? getPatient(patientId).getCurrent() : member.getDemographics())
        .isConfirmation();
  }

  /** {@code member} is the one that the patient has or is about to have. */
  private PatientOutcome reconcileStatement(
      PatientStatement sent, String patientId, @Nullable Member member) {
    Identifier identifier = toIdentifier(patientId);
    SourcePatient.Builder known = getPatient(patientId).toBuilder().setIdentifier(identifier);
    var order =
        new StatementOrder(new SourceZones(snapshot, identifier.getSourceId()), known, sent);
    PatientStatement statement = order.alignStatement();
    Optional<String> authorityConflict =
        AuthorityCheck.verifyAuthority(statement, known, options.confirm());
    if (authorityConflict.isPresent()) {
      return new PatientOutcome(patientId, Status.CONTRADICTED, authorityConflict.get());
    }
    if (statement.statedAt().orElse(0) > snapshot.asOf() + PatientPairs.MAX_FUTURE_MICROS) {
      return new PatientOutcome(
          patientId,
          Status.CONTRADICTED,
          "patient '" + patientId + "': statedAt is more than a day in the future");
    }
    SourcePatient previous = known.build();
    if (member != null) {
      if (known.getMemberId().isEmpty()
          || !snapshot
              .catalog()
              .getDirectory()
              .resolveMerges(known.getMemberId(), snapshot.asOf())
              .equals(member.getMemberId())) {
        // What was accepted while unlinked, or before a split, says nothing about this member.
        Demographics earlier = known.getCurrent();
        known.clearCurrent().clearAccepted();
        if (earlier.hasDeceasedAt()) {
          known.getCurrentBuilder().setDeceasedAt(earlier.getDeceasedAt());
        }
      }
      known.setMemberId(member.getMemberId());
    }
    Member enrolled = member == null ? null : findMember(member.getMemberId());
    Demographics stored =
        enrolled == null ? Demographics.getDefaultInstance() : enrolled.getDemographics();
    Demographics.Builder demographics =
        (member == null ? known.getCurrent() : member.getDemographics()).toBuilder();
    if (member != null && !member.getIdentifiersList().contains(identifier)) {
      DeathReports.applyEarliest(demographics, Stream.of(known));
    }
    var reconciliation =
        new Reconciliation(
            statement,
            known,
            demographics,
            () -> streamOtherPatients(member, identifier),
            new MemberHistory(snapshot, known.getMemberId()),
            options.confirm());
    Optional<String> fields = reconciliation.findContradiction();
    if (fields.isPresent()) {
      return new PatientOutcome(
          patientId,
          Status.CONTRADICTED,
          describeContradiction(statement, patientId, fields.get()));
    }
    Optional<String> orderError =
        reconciliation.findOrderError(snapshot.asOf()).or(order::findOrderError);
    Optional<String> ambiguity = orderError.or(reconciliation::findPlaceholderError);
    if (ambiguity.isPresent() && !options.confirm()) {
      return new PatientOutcome(
          patientId,
          Status.CONTRADICTED,
          "patient '"
              + patientId
              + "': "
              + ambiguity.get()
              + "; a steward must confirm the statement or resolve the item");
    }
    if (orderError.isPresent()) {
      new UpdateTimes(known, statement.statedAt()).lowerLaterTimes();
    }
    boolean isOutdated = reconciliation.isOutdated();
    if (options.confirm()) {
      known.clearMatchedMemberId();
    } else if (member != null
        && !isOutdated
        && AutomaticLinkCheck.withdrawsEvidence(snapshot, previous, sent, member)) {
      doubtedLinks.checkStatement(
          Link.newBuilder().setIdentifier(identifier).setMemberId(member.getMemberId()).build(),
          sent);
      return new PatientOutcome(
          patientId,
          Status.CONTRADICTED,
          "patient '"
              + patientId
              + "' was linked automatically, by a number, name and birth date that this record no longer has; a steward must confirm the person or split the member");
    }
    if (!isOutdated && snapshot.getEnvironment().engineVersion() >= 4) {
      known.setMiddleName(sent.mergeMiddleName(previous));
    }
    if (reconciliation.hasLatestVitalStatus()
        && statement.withdrawsDeath()
        && known.getCurrent().hasDeceasedAt()) {
      withdrawRetiredReports(statement, known, demographics);
    }
    boolean reversesOwnDeath =
        statement.withdrawsDeath()
            && reconciliation.hasLatestVitalStatus()
            && reconciliation.isOwnDeath();
    boolean disputesDeath = reconciliation.applyStatement(snapshot.asOf());
    order.recordStatement();
    Optional<String> dateError =
        LifeDates.findError(statement.demographics(), snapshot.asOf())
            .or(() -> LifeDates.findNewError(stored, demographics, snapshot.asOf()));
    if (dateError.isPresent()) {
      return new PatientOutcome(
          patientId, Status.CONTRADICTED, "patient '" + patientId + "': " + dateError.get());
    }
    if (reversesOwnDeath && demographics.hasDeceasedAt()) {
      // The death now rests on the other reports.
      streamOtherPatients(member, identifier)
          .filter(other -> other.getDeathStatus() == SourcePatient.DeathStatus.REDUNDANT)
          .forEach(other ->
              changedPatients.put(
                  other.getIdentifier(), other.toBuilder().clearDeathStatus().build()));
    }
    if (stored.hasDeceasedAt() && !demographics.hasDeceasedAt()) {
      // Only a statement that a steward vouches for removes a confirmed death.
      known.clearConfirmedDeceasedAt();
      streamOtherPatients(member, identifier)
          .filter(SourcePatient::hasConfirmedDeceasedAt)
          .forEach(other ->
              changedPatients.put(other.getIdentifier(), DeathReports.overruleReport(other)));
    }
    addIdentifiers(statement, known, isOutdated);
    if (member == null) {
      return new PatientOutcome(patientId, Status.UNLINKED, "");
    }
    Status status = enrolled == null ? Status.ENROLLED : Status.LINKED;
    Member.Builder updated = member.toBuilder().setDemographics(demographics);
    if (!member.getIdentifiersList().contains(identifier)) {
      updated.addIdentifiers(identifier);
      newLinks.put(patientId, member.getMemberId());
    }
    if (!updated.build().equals(member)) {
      changedMembers.put(member.getMemberId(), updated.build());
    }
    return disputesDeath
        ? new PatientOutcome(
            patientId,
            Status.DEATH_DISPUTED,
            "patient '"
                + patientId
                + "' is stated to be alive, but a death is recorded from elsewhere; a steward must confirm the statement or resolve the item")
        : new PatientOutcome(patientId, status, "");
  }

  /** The source sends nothing more under the ids that it has merged with this one. */
  private void withdrawRetiredReports(
      PatientStatement statement, SourcePatient.Builder known, Demographics.Builder member) {
    for (String mergedId :
        new IdentityEvents(snapshot, sourceId)
            .listMergedIds(known.getIdentifier().getPatientId(), Long.MAX_VALUE)) {
      SourcePatient.Builder retired = getPatient(mergedId).toBuilder();
      if (retired.getCurrent().hasDeceasedAt()) {
        if (DeathReports.hasEqualDeaths(retired.getCurrent(), member.build())) {
          known.getCurrentBuilder().setDeceasedAt(member.getDeceasedAt());
        }
        retired.setDeathChangedAt(snapshot.asOf()).getCurrentBuilder().clearDeceasedAt();
      }
      new UpdateTimes(retired, statement.statedAt())
          .recordField(UpdateTimes.VITAL_STATUS_INDEX, snapshot.asOf());
      putPatient(retired.setIdentifier(toIdentifier(mergedId)).build());
    }
  }

  private static String describeContradiction(
      PatientStatement statement, String patientId, String fields) {
    PatientStatement.Id first = statement.identifiers().getFirst();
    return "the demographics ("
        + fields
        + ") contradict those known for patient '"
        + patientId
        + "'; a steward must confirm the person or correct the record"
        + (first.authority().isEmpty() || !first.value().equals(patientId)
            ? ""
            : ", or link patientId '" + first.formatQualified() + "' to another member");
  }

  /**
   * Saves {@code known} with its authority and strong identifiers, and its other numbers as
   * aliases.
   */
  private void addIdentifiers(
      PatientStatement statement, SourcePatient.Builder known, boolean isOutdated) {
    String patientId = known.getIdentifier().getPatientId();
    for (PatientStatement.Id id : statement.identifiers()) {
      if (id.authority().isEmpty() || id.formatQualified().equals(patientId)) {
        continue;
      }
      if (id.value().equals(patientId) && known.getAuthority().isEmpty()) {
        known.setAuthority(id.authority());
      } else if (!getPatient(id.value()).getAuthority().equals(id.authority())
          && !getPatient(id.formatQualified()).hasIdentifier()
          && !isLinkedTogether(id, patientId, statement.demographics())) {
        putPatient(
            SourcePatient.newBuilder()
                .setIdentifier(toIdentifier(id.formatQualified()))
                .setAliasOf(patientId)
                .build());
      }
    }
    List<String> strongIds =
        isOutdated
            ? PatientStatement.mergeStrongIds(known.getStrongIdsList(), statement.strongIds())
            : PatientStatement.mergeStrongIds(statement.strongIds(), known.getStrongIdsList());
    putPatient(known.clearStrongIds().addAllStrongIds(strongIds).build());
  }

  /** Such a number gets no alias, so that it keeps its own facts, which a split can then move. */
  private boolean isLinkedTogether(PatientStatement.Id id, String patientId, Demographics stated) {
    Member member = findLinkedMember(id.value());
    SourcePatient number = getPatient(id.value());
    return member != null
        && member.equals(findLinkedMember(patientId))
        && !id.value().equals(patientId)
        && (number.getAuthority().isEmpty()
            || DemographicMatch.of(stated, number.getCurrent()).isConfirmation());
  }

  private Stream<SourcePatient> streamOtherPatients(@Nullable Member member, Identifier own) {
    if (member == null) {
      return Stream.empty();
    }
    return member.getIdentifiersList().stream()
        .filter(other -> !other.equals(own))
        .map(other -> {
          if (other.getSourceId().equals(sourceId)) {
            return getPatient(other.getPatientId());
          }
          readIdentifiers.add(other);
          return changedPatients.getOrDefault(
              other,
              snapshot
                  .catalog()
                  .getDirectory()
                  .getSourcePatients()
                  .get(other.getSourceId(), other.getPatientId()));
        });
  }

  private SourcePatient getPatient(String patientId) {
    return changedPatients.getOrDefault(toIdentifier(patientId), getStoredPatient(patientId));
  }

  private SourcePatient getStoredPatient(String patientId) {
    return storedPatients.computeIfAbsent(
        patientId,
        _ -> snapshot.catalog().getDirectory().getSourcePatients().get(sourceId, patientId));
  }

  private void putPatient(SourcePatient patient) {
    if (!patient.equals(getPatient(patient.getIdentifier().getPatientId()))) {
      changedPatients.put(patient.getIdentifier(), patient);
    }
  }

  private @Nullable Member findLinkedMember(String patientId) {
    getPatient(patientId); // Claims the identifier, which a concurrent enrolment may link.
    String holder = newLinks.getOrDefault(patientId, snapshot.getHolder(sourceId, patientId));
    return Keys.isMember(holder) ? findMember(holder) : null;
  }

  private @Nullable Member findMember(String memberId) {
    readMemberIds.add(memberId);
    return changedMembers.containsKey(memberId)
        ? changedMembers.get(memberId)
        : snapshot.findMember(memberId);
  }

  private Identifier toIdentifier(String patientId) {
    return Identifier.newBuilder().setSourceId(sourceId).setPatientId(patientId).build();
  }
}
