package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One source's patients and their members as a request has changed them so far. It records what it
 * reads, so that the entry can claim that.
 */
final class PatientChanges implements FamilyDeaths.Store {
  private final Snapshot snapshot;
  private final String sourceId;
  private final Map<String, SourcePatient> storedPatients = new HashMap<>();
  private final Map<Identifier, SourcePatient> changedPatients = new LinkedHashMap<>();
  private final Map<String, String> newLinks = new HashMap<>();
  private final Set<String> readMemberIds = new HashSet<>();
  private final Set<Identifier> readIdentifiers = new HashSet<>();
  private final Map<String, Member> changedMembers = new LinkedHashMap<>();

  PatientChanges(Snapshot snapshot, String sourceId) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
  }

  List<SourcePatient> listChangedPatients() {
    return List.copyOf(changedPatients.values());
  }

  List<Member> listChangedMembers() {
    return List.copyOf(changedMembers.values());
  }

  boolean hasChangedMember(String memberId) {
    return changedMembers.containsKey(memberId);
  }

  @Override
  public Member getMember(String memberId) {
    return Objects.requireNonNull(findMember(memberId));
  }

  @Override
  public void putMember(Member member) {
    if (!member.equals(findMember(member.getMemberId()))) {
      changedMembers.put(member.getMemberId(), member);
    }
  }

  void addLink(String patientId, String memberId) {
    newLinks.put(patientId, memberId);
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

  Stream<SourcePatient> streamOtherPatients(@Nullable Member member, Identifier own) {
    if (member == null) {
      return Stream.empty();
    }
    return member.getIdentifiersList().stream()
        .filter(other -> !other.equals(own))
        .map(this::getPatient);
  }

  @Override
  public SourcePatient getPatient(Identifier identifier) {
    if (identifier.getSourceId().equals(sourceId)) {
      return getPatient(identifier.getPatientId());
    }
    readIdentifiers.add(identifier);
    return changedPatients.getOrDefault(
        identifier,
        snapshot
            .catalog()
            .getDirectory()
            .getSourcePatients()
            .get(identifier.getSourceId(), identifier.getPatientId()));
  }

  SourcePatient getPatient(String patientId) {
    return changedPatients.getOrDefault(toIdentifier(patientId), getStoredPatient(patientId));
  }

  SourcePatient getStoredPatient(String patientId) {
    return storedPatients.computeIfAbsent(
        patientId,
        _ -> snapshot.catalog().getDirectory().getSourcePatients().get(sourceId, patientId));
  }

  @Override
  public void putPatient(SourcePatient patient) {
    if (!patient.equals(getPatient(patient.getIdentifier()))) {
      changedPatients.put(patient.getIdentifier(), patient);
    }
  }

  @Nullable Member findLinkedMember(String patientId) {
    getPatient(patientId); // Claims the identifier, which a concurrent enrolment may link.
    String holder = newLinks.getOrDefault(patientId, snapshot.getHolder(sourceId, patientId));
    return Keys.isMember(holder) ? findMember(holder) : null;
  }

  @Nullable Member findMember(String memberId) {
    readMemberIds.add(memberId);
    return changedMembers.containsKey(memberId)
        ? changedMembers.get(memberId)
        : snapshot.findMember(memberId);
  }

  Identifier toIdentifier(String patientId) {
    return Identifier.newBuilder().setSourceId(sourceId).setPatientId(patientId).build();
  }
}
