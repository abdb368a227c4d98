package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.engine.patient.LifeDates;
import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientOutcome.Status;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.patient.PatientStatement.Purpose;
import com.cireda.ledger.engine.patient.Reconciliation;
import com.cireda.ledger.engine.patient.UpdateTimes;
import com.cireda.ledger.engine.patient.matching.Hints;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.identity.legacy.FirstReleaseMember;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies one request's statements, in order, to a snapshot. */
final class PatientPlan {
  private final Snapshot snapshot;
  private final String sourceId;
  private final DoubtedLinks doubtedLinks;
  private final PatientService.Options options;
  private final PatientChanges changes;
  private final PatientNumbers numbers;
  private final InlineLinks inlineLinks;
  private final ListMultimap<String, QuarantineItem> deathDisputes = ArrayListMultimap.create();

  PatientPlan(Snapshot snapshot, String sourceId, PatientService.Options options) {
    this.snapshot = snapshot;
    this.sourceId = snapshot.getSource(sourceId).getSourceId();
    this.options = options;
    doubtedLinks = new DoubtedLinks(snapshot);
    changes = new PatientChanges(snapshot, this.sourceId);
    numbers = new PatientNumbers(snapshot, changes);
    inlineLinks = new InlineLinks(snapshot, this.sourceId, changes);
  }

  PatientChanges getChanges() {
    return changes;
  }

  InlineLinks getInlineLinks() {
    return inlineLinks;
  }

  DoubtedLinks getDoubtedLinks() {
    return doubtedLinks;
  }

  /** Returns the items that the statements open, by source id. */
  ListMultimap<String, QuarantineItem> getDeathDisputes() {
    return deathDisputes;
  }

  PatientOutcome addStatement(PatientStatement statement) {
    PatientOutcome outcome = applyStatement(statement);
    boolean isUnsaved =
        statement.purpose() == Purpose.HINT || outcome.status() == Status.CONTRADICTED;
    if (statement.purpose() != Purpose.LOOKUP
        && (isUnsaved || !Hints.listAliases(statement).isEmpty())) {
      addHints(statement, outcome.patientId(), isUnsaved);
    }
    return outcome.cause().isEmpty() ? outcome : addDeathDispute(statement, outcome);
  }

  /**
   * A member whom the statement describes must not read as clear without the unlinked patient's
   * facts.
   */
  private void addHints(PatientStatement statement, String patientId, boolean isUnsaved) {
    SourcePatient hinted = Hints.addHints(statement, changes.getPatient(patientId), isUnsaved);
    if (changes.findLinkedMember(patientId) == null && hinted.getHintsCount() > 0) {
      changes.putPatient(hinted.toBuilder().setIdentifier(changes.toIdentifier(patientId)).build());
    }
  }

  /** A refused denial or reversal puts the member's death in doubt. */
  private PatientOutcome addDeathDispute(PatientStatement statement, PatientOutcome outcome) {
    Member member = changes.findLinkedMember(outcome.patientId());
    SourcePatient patient = changes.getPatient(outcome.patientId());
    if (member == null
        || !member.getDemographics().hasDeceasedAt()
        || !(statement.vitalStatus() == PatientStatement.VitalStatus.ALIVE
            || (DeathReports.isStanding(patient) && statement.withdrawsDeath()))) {
      return outcome;
    }
    QuarantineItem item =
        DeathDisputes.createItem(
            changes.toIdentifier(outcome.patientId()),
            member.getDemographics().getDeceasedAt() + " " + outcome.status(),
            outcome.cause());
    if (!deathDisputes.containsEntry(sourceId, item)
        && snapshot.catalog().getQuarantine().get(sourceId, item.getQuarantineId(), snapshot.asOf())
            == null) {
      deathDisputes.put(sourceId, item);
    }
    return new PatientOutcome(
        outcome.patientId(),
        outcome.status(),
        ItemReferences.appendReference(outcome.cause(), item.getQuarantineId()));
  }

  private PatientOutcome applyStatement(PatientStatement statement) {
    List<String> candidates = numbers.listCandidates(statement);
    List<String> linked =
        candidates.stream().filter(id -> changes.findLinkedMember(id) != null).toList();
    String patientId =
        Stream.concat(
                linked.stream(),
                candidates.stream().filter(id -> changes.getPatient(id).hasIdentifier()))
            .findFirst()
            .orElse(candidates.getFirst());
    Member member = changes.findLinkedMember(patientId);
    if (statement.purpose() == Purpose.LOOKUP || statement.purpose() == Purpose.HINT) {
      return new PatientOutcome(patientId, member == null ? Status.UNLINKED : Status.LINKED, "");
    }
    if (linked.stream().map(changes::findLinkedMember).distinct().count() > 1
        && !options.confirm()) {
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
                .map(id -> numbers.resolveId(id, statement.demographics()))
                .filter(id -> numbers.hasSameBirthDate(id, statement.demographics()))
                .findFirst();
    if (possibleId.isPresent()) {
      return options.confirm()
          ? reconcileStatement(
              statement, possibleId.get(), changes.findLinkedMember(possibleId.get()))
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
        changes.findMember(
            snapshot.catalog().getDirectory().resolveMerges(patientId, snapshot.asOf()));
    if (namesake == null) {
      return reconcileStatement(
          statement,
          patientId,
          Member.newBuilder()
              .setMemberId(patientId)
              .setDemographics(toMemberDemographics(changes.getPatient(patientId).getCurrent()))
              .build());
    }
    Optional<String> objection =
        options.confirm()
            ? Optional.empty()
            : new JoinCheck(snapshot)
                .findObjection(
                    changes.toIdentifier(patientId),
                    changes.getPatient(patientId).getCurrent(),
                    namesake);
    // Two sources may use one id for different people; an equal id alone must never link them.
    if (options.confirm()
        || (objection.isEmpty()
            && DemographicMatch.of(statement.demographics(), namesake.getDemographics())
                .isConfirmation())) {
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
            + "' exists, and "
            + objection.orElse(
                "the birth date, sex and name do not confirm that this is the same person")
            + "; link the patient with POST /v1/members");
  }

  /** All attempts of a request share {@code enrolments}. */
  Proposal createProposal(EnrolmentPlan enrolments) {
    Proposal proposal =
        enrolments.createProposal(snapshot, MemberPatch.ofMembers(changes.listChangedMembers()));
    changes.claimMembers(proposal);
    changes.addPatientChanges(proposal);
    inlineLinks.addEvidence(proposal);
    return proposal;
  }

  static Demographics toMemberDemographics(Demographics stated) {
    return stated.getSex().isEmpty() ? stated.toBuilder().setSex("unknown").build() : stated;
  }

  /** Plans the statements of death that an earlier release omitted, which can change patients. */
  private @Nullable Member addEarlierStatements(@Nullable Member member) {
    if (member == null
        || member.hasDeathStatements()
        || !member.getDemographics().hasDeceasedAt()
        || !member.equals(changes.findMember(member.getMemberId()))) {
      return member;
    }
    FamilyDeaths.of(snapshot, changes, member.getMemberId());
    return changes.getMember(member.getMemberId());
  }

  /** {@code holder} is the member that the patient has or is about to have. */
  private PatientOutcome reconcileStatement(
      PatientStatement sent, String patientId, @Nullable Member holder) {
    Member member = addEarlierStatements(holder);
    Identifier identifier = changes.toIdentifier(patientId);
    SourcePatient.Builder known =
        changes.getPatient(patientId).toBuilder().setIdentifier(identifier);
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
    Member enrolled = member == null ? null : changes.findMember(member.getMemberId());
    Demographics stored =
        enrolled == null ? Demographics.getDefaultInstance() : enrolled.getDemographics();
    Demographics.Builder demographics =
        (member == null ? known.getCurrent() : member.getDemographics()).toBuilder();

    var reconciliation =
        new Reconciliation(
            statement,
            known,
            demographics,
            () -> changes.streamOtherPatients(member, identifier),
            new FirstReleaseMember(snapshot, known.getMemberId()),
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
    Optional<String> linkItemId =
        options.confirm() || member == null || isOutdated
            ? Optional.empty()
            : doubtedLinks.checkStatement(previous, sent, member);
    if (linkItemId.isPresent()) {
      return new PatientOutcome(
          patientId,
          Status.CONTRADICTED,
          ItemReferences.appendReference(
              "patient '"
                  + patientId
                  + "' was linked automatically, but this record's numbers, name, birth date or multiple birth no longer support that; a steward must confirm the person or split the member",
              linkItemId.get()));
    }
    if (options.confirm()) {
      known.clearMatchedMemberId();
    }
    if (!isOutdated && snapshot.getEnvironment().isEnabled(EngineFeature.PATIENT_MATCHING)) {
      known.setMiddleName(sent.mergeMiddleName(previous));
    }
    if (sent.isMultipleBirth()
        && snapshot.getEnvironment().isEnabled(EngineFeature.PATIENT_MATCHING)) {
      known.setMultipleBirth(true);
    }
    boolean isReversal =
        reconciliation.hasLatestVitalStatus()
            && statement.withdrawsDeath()
            && known.getCurrent().hasDeceasedAt();
    boolean isDenial =
        reconciliation.hasLatestVitalStatus() && reconciliation.deniesDeath(snapshot.asOf());
    boolean isReport = reconciliation.hasLatestVitalStatus() && !statement.withdrawsDeath();
    reconciliation.applyStatement(snapshot.asOf());
    order.recordStatement();
    Demographics.Builder checked = demographics.clone();
    if (isReport) {
      checked.setDeceasedAt(known.getCurrent().getDeceasedAt());
    } else if (isReversal) {
      checked.clearDeceasedAt();
    }
    Optional<String> dateError =
        LifeDates.findError(statement.demographics(), snapshot.asOf())
            .or(() -> LifeDates.findNewError(stored, checked, snapshot.asOf()));
    if (dateError.isPresent()) {
      return new PatientOutcome(
          patientId, Status.CONTRADICTED, "patient '" + patientId + "': " + dateError.get());
    }
    FamilyDeaths deaths = null;
    if (member != null) {
      Member.Builder updated = member.toBuilder().setDemographics(demographics);
      if (!member.getIdentifiersList().contains(identifier)) {
        updated.addIdentifiers(identifier);
        changes.addLink(patientId, member.getMemberId());
      }
      if (!updated.build().equals(member)) {
        changes.putMember(updated.build());
      }
      if (isReport
          || FamilyDeaths.hasDeathHistory(member)
          || DeathReports.hasDeathStatement(previous)) {
        deaths = FamilyDeaths.of(snapshot, changes, member.getMemberId());
      }
    }
    if (isReversal) {
      withdrawRetiredReports(statement, patientId);
    }
    numbers.addIdentifiers(statement, known, isOutdated);
    if (member == null) {
      return new PatientOutcome(patientId, Status.UNLINKED, "");
    }
    if (deaths != null) {
      if (options.confirm() && isReport) {
        deaths.cancelRemoval(known.getCurrent().getDeceasedAt());
      } else if (options.confirm() && (isDenial || isReversal)) {
        deaths.removeDeath();
      }
      deaths.updateMember();
      if (isDenial && deaths.findDeath().isPresent()) {
        return new PatientOutcome(
            patientId,
            Status.DEATH_DISPUTED,
            "patient '"
                + patientId
                + "' is stated to be alive, but a death is recorded from elsewhere; a steward must confirm the statement or resolve the item");
      }
    }
    return new PatientOutcome(patientId, enrolled == null ? Status.ENROLLED : Status.LINKED, "");
  }

  /** The source sends nothing more under the ids that it has merged with this one. */
  private void withdrawRetiredReports(PatientStatement statement, String patientId) {
    for (String mergedId :
        new IdentityEvents(snapshot, sourceId).listMergedIds(patientId, Long.MAX_VALUE)) {
      SourcePatient.Builder retired = changes.getPatient(mergedId).toBuilder();
      if (retired.getCurrent().hasDeceasedAt()) {
        retired.clearDeathStatus().clearDeathReportedAt().getCurrentBuilder().clearDeceasedAt();
      }
      new UpdateTimes(retired, statement.statedAt())
          .recordField(UpdateTimes.VITAL_STATUS_INDEX, snapshot.asOf());
      changes.putPatient(retired.setIdentifier(changes.toIdentifier(mergedId)).build());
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
}
