package com.cireda.ledger.service.identity;

import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The members and patients of a snapshot, with the changes that one entry plans. */
final class PlannedIdentities implements FamilyDeaths.Store {
  private final Snapshot snapshot;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private final Map<Identifier, SourcePatient> patients = new LinkedHashMap<>();

  PlannedIdentities(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  @Nullable Member findMember(String memberId) {
    Member planned = members.get(memberId);
    return planned == null ? snapshot.findMember(memberId) : planned;
  }

  @Override
  public Member getMember(String memberId) {
    return Objects.requireNonNull(findMember(memberId));
  }

  @Override
  public void putMember(Member member) {
    if (!member.equals(findMember(member.getMemberId()))) {
      members.put(member.getMemberId(), member);
    }
  }

  @Override
  public SourcePatient getPatient(Identifier identifier) {
    SourcePatient planned = patients.get(identifier);
    return planned == null
        ? snapshot
            .catalog()
            .getDirectory()
            .getSourcePatients()
            .getVersion(identifier, snapshot.asOf())
        : planned;
  }

  /** Also plans a patient that is unchanged. */
  @Override
  public void putPatient(SourcePatient patient) {
    patients.put(patient.getIdentifier(), patient);
  }

  List<Member> listMembers() {
    return List.copyOf(members.values());
  }

  List<SourcePatient> listPatients() {
    return List.copyOf(patients.values());
  }

  void addPatients(Proposal proposal) {
    for (SourcePatient patient : patients.values()) {
      proposal.claimExclusive(ClaimKeys.hashIdentifier(patient.getIdentifier()));
      proposal.editCatalog().addSourcePatients(patient);
    }
  }
}
