package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;

/**
 * Maps a statement's numbers to patient ids. A number belongs to the first authority that uses it,
 * so ids that were stored without one stay valid. The same number from another authority is another
 * patient id.
 */
record PatientNumbers(Snapshot snapshot, PatientChanges changes) {
  /**
   * Returns the patient id of the first identifier, and of each other one that is known to be this
   * person's.
   */
  List<String> listCandidates(PatientStatement statement) {
    var candidates = new LinkedHashSet<String>();
    for (PatientStatement.Id id : statement.identifiers()) {
      String patientId = resolveId(id, statement.demographics());
      if (candidates.isEmpty()
          || !patientId.equals(id.value())
          || (!id.authority().isEmpty()
              && id.authority().equals(changes.getPatient(patientId).getAuthority()))
          || isConfirmed(patientId, statement.demographics())) {
        candidates.add(patientId);
      }
    }
    return List.copyOf(candidates);
  }

  String resolveId(PatientStatement.Id id, Demographics stated) {
    if (id.authority().isEmpty()) {
      return id.value();
    }
    String qualifiedId = id.formatQualified();
    SourcePatient qualified = changes.getPatient(qualifiedId);
    if (changes.findLinkedMember(qualifiedId) != null) {
      return qualifiedId;
    }
    if (qualified.hasIdentifier()) {
      String aliasedId = qualified.getAliasOf();
      return aliasedId.isEmpty()
          ? qualifiedId
          : hasOwnLink(id, aliasedId, stated) ? id.value() : aliasedId;
    }
    String owner = changes.getPatient(id.value()).getAuthority();
    // The same number and the same person mean another spelling of the same authority.
    return owner.isEmpty() || owner.equals(id.authority()) || isConfirmed(id.value(), stated)
        ? id.value()
        : qualifiedId;
  }

  /** Returns whether {@code id}, an alias of {@code aliasedId}, is the linked id of that number. */
  private boolean hasOwnLink(PatientStatement.Id id, String aliasedId, Demographics stated) {
    Member member = changes.findLinkedMember(id.value());
    if (member == null) {
      return false;
    }
    SourcePatient number = changes.getPatient(id.value());
    if (number.getAuthority().equals(id.authority())) {
      return true;
    }
    Member aliased = changes.findLinkedMember(aliasedId);
    List<Identifier> both =
        List.of(changes.toIdentifier(id.value()), changes.toIdentifier(aliasedId));
    if (member.equals(aliased) && !MemberHistory.hasSeparateMembers(snapshot, both)) {
      // The person's earlier records are under aliasedId, and their changes must reach them.
      return false;
    }
    // The aliased patient supplies the fields that the statement omits.
    Demographics person =
        (aliased == null ? changes.getPatient(aliasedId).getCurrent() : aliased.getDemographics())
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

  boolean hasSameBirthDate(String patientId, Demographics stated) {
    return Optional.ofNullable(changes.findLinkedMember(patientId))
        .map(member -> DemographicMatch.of(stated, member.getDemographics()))
        .filter(match ->
            match.birthDate() == DemographicMatch.Agreement.SAME && !match.isContradiction())
        .isPresent();
  }

  private boolean isConfirmed(String patientId, Demographics stated) {
    Member member = changes.findLinkedMember(patientId);
    return DemographicMatch.of(
            stated,
            member == null ? changes.getPatient(patientId).getCurrent() : member.getDemographics())
        .isConfirmation();
  }

  /**
   * Saves {@code known} with its authority and strong identifiers, and its other numbers as
   * aliases.
   */
  void addIdentifiers(PatientStatement statement, SourcePatient.Builder known, boolean isOutdated) {
    String patientId = known.getIdentifier().getPatientId();
    for (PatientStatement.Id id : statement.identifiers()) {
      if (id.authority().isEmpty() || id.formatQualified().equals(patientId)) {
        continue;
      }
      if (id.value().equals(patientId) && known.getAuthority().isEmpty()) {
        known.setAuthority(id.authority());
      } else if (!changes.getPatient(id.value()).getAuthority().equals(id.authority())
          && !changes.getPatient(id.formatQualified()).hasIdentifier()
          && !isLinkedTogether(id, patientId, statement.demographics())) {
        changes.putPatient(
            SourcePatient.newBuilder()
                .setIdentifier(changes.toIdentifier(id.formatQualified()))
                .setAliasOf(patientId)
                .build());
      }
    }
    List<String> strongIds = statement.mergeStrongIds(known, isOutdated);
    changes.putPatient(known.clearStrongIds().addAllStrongIds(strongIds).build());
  }

  /** Such a number gets no alias, so that it keeps its own facts, which a split can then move. */
  private boolean isLinkedTogether(PatientStatement.Id id, String patientId, Demographics stated) {
    Member member = changes.findLinkedMember(id.value());
    SourcePatient number = changes.getPatient(id.value());
    return member != null
        && member.equals(changes.findLinkedMember(patientId))
        && !id.value().equals(patientId)
        && (number.getAuthority().isEmpty()
            || DemographicMatch.of(stated, number.getCurrent()).isConfirmation());
  }
}
