package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the automatic links whose evidence a planned change takes from their member. */
final class LinkEvidence {
  /** {@code member} is as it will be. */
  record Loss(Member member, SourcePatient patient, AutomaticLinks.Doubt doubt) {}

  private final Snapshot snapshot;
  private final Directory directory;
  private final CatalogChange change;
  private final Map<String, Member> changedMembers = new LinkedHashMap<>();

  LinkEvidence(Snapshot snapshot, CatalogChange change) {
    this.snapshot = snapshot;
    this.change = change;
    directory = snapshot.catalog().getDirectory();
    Map<String, Member> plannedMembers = new HashMap<>();
    for (Member member : change.getMembersList()) {
      plannedMembers.put(member.getMemberId(), member);
      Member stored = snapshot.findMember(member.getMemberId());
      if (stored != null && !removeIdentifiers(stored).equals(removeIdentifiers(member))) {
        changedMembers.put(member.getMemberId(), member);
      }
    }
    // A merged member's number supports the links of its survivor.
    for (String memberId : List.copyOf(changedMembers.keySet())) {
      changedMembers.computeIfAbsent(
          directory.resolveMerges(memberId, snapshot.asOf()), snapshot::getMember);
    }
    for (SourcePatient patient : change.getSourcePatientsList()) {
      Identifier id = patient.getIdentifier();

      String holder = snapshot.getHolder(id.getSourceId(), id.getPatientId());
      String memberId = Keys.isMember(holder) ? holder : patient.getMemberId();
      if (!memberId.isEmpty() && changesEvidence(patient, !Keys.isMember(holder))) {
        Member stored = snapshot.findMember(memberId);
        if (stored != null) {
          changedMembers.putIfAbsent(memberId, plannedMembers.getOrDefault(memberId, stored));
        }
      }
    }
  }

  /** A further number or a multiple birth can put the link of an inexact name in doubt. */
  private boolean changesEvidence(SourcePatient patient, boolean isNewLink) {
    if (isNewLink) {
      // An automatic link has at least one of the member's numbers.
      int knownIdCount = patient.getMatchedMemberId().isEmpty() ? 0 : 1;
      return patient.getMultipleBirth() || patient.getStrongIdsCount() > knownIdCount;
    }
    SourcePatient stored = getStored(patient.getIdentifier());
    return patient.getMultipleBirth() != stored.getMultipleBirth()
        || !patient.getStrongIdsList().equals(stored.getStrongIdsList());
  }

  /** Only a merge or split takes an identifier away, and that raises the identity version. */
  private static Member removeIdentifiers(Member member) {
    return member.toBuilder().clearIdentifiers().build();
  }

  List<Loss> listLosses() {
    if (changedMembers.isEmpty()) {
      return List.of();
    }
    var before = new AutomaticLinks(snapshot);
    var after = new AutomaticLinks(snapshot, change);
    var losses = new ArrayList<Loss>();
    for (String memberId : changedMembers.keySet()) {
      Member stored = snapshot.getMember(memberId);
      Member member = after.getView().getMember(memberId);
      for (SourcePatient patient : after.getView().listPatients(member)) {
        SourcePatient earlier = before.getView().getPatient(patient.getIdentifier());
        if (!patient.getMatchedMemberId().isEmpty()
            && before.getView().isUnconfirmed(earlier, stored)) {
          after
              .findDoubt(patient, member)
              .filter(_ ->
                  before.findDoubt(earlier, stored).isEmpty()
                      || hasNumberOfSplitTarget(after.getView(), patient, member))
              .ifPresent(doubt -> losses.add(new Loss(member, patient, doubt)));
        }
      }
    }
    return losses;
  }

  /** The target may be the patient's person, also if the link was in doubt before the split. */
  private boolean hasNumberOfSplitTarget(MatchView after, SourcePatient patient, Member member) {
    IdentityChange split = change.getIdentityChange();
    return split.getKind() == IdentityChange.Kind.SPLIT
        && split.getFromMemberId().equals(member.getMemberId())
        && !Collections.disjoint(
            after.readIdentity(after.getMember(split.getIntoMemberId())).getStrongIds(),
            patient.getStrongIdsList());
  }

  private SourcePatient getStored(Identifier identifier) {
    return directory.getSourcePatients().getVersion(identifier, snapshot.asOf());
  }
}
