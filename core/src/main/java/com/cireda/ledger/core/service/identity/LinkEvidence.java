package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory;
import com.cireda.ledger.core.catalog.MemberIdentity;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.matching.MatchPolicy;
import com.cireda.ledger.core.patient.matching.Person;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** Finds the automatic links whose evidence a planned change takes from their member. */
final class LinkEvidence {
  /** {@code member} is as it will be. */
  record Loss(Member member, SourcePatient patient) {}

  private final Snapshot snapshot;
  private final Directory directory;
  private final Map<Identifier, SourcePatient> changedPatients = new HashMap<>();
  private final Map<String, Member> changedMembers = new LinkedHashMap<>();

  LinkEvidence(Snapshot snapshot, CatalogChange change) {
    this.snapshot = snapshot;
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
      changedPatients.put(id, patient);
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
    var losses = new ArrayList<Loss>();
    for (Member member : changedMembers.values()) {
      Member stored = snapshot.getMember(member.getMemberId());
      var unconfirmedIds = new HashSet<Identifier>();
      for (Identifier id : stored.getIdentifiersList()) {
        if (AutomaticLinkCheck.isUnconfirmed(snapshot, getStored(id), stored)
            && !getChanged(id).getMatchedMemberId().isEmpty()) {
          unconfirmedIds.add(id);
        }
      }
      if (!unconfirmedIds.isEmpty()) {
        List<Identifier> unsupportedBefore =
            listUnsupported(stored, Map.of(), unconfirmedIds, this::getStored);
        listUnsupported(member, changedMembers, unconfirmedIds, this::getChanged).stream()
            .filter(id -> !unsupportedBefore.contains(id))
            .forEach(id -> losses.add(new Loss(member, getChanged(id))));
      }
    }
    return losses;
  }

  /**
   * A patient's numbers count only once it is supported itself, so two never support each other.
   */
  private List<Identifier> listUnsupported(
      Member member,
      Map<String, Member> plannedMembers,
      Set<Identifier> unconfirmedIds,
      Function<Identifier, SourcePatient> getPatient) {
    List<SourcePatient> patients = member.getIdentifiersList().stream().map(getPatient).toList();
    var identity = MemberIdentity.of(directory, member, plannedMembers, patients, snapshot.asOf());
    var strongIds =
        new ArrayList<>(
            MemberIdentity.of(directory, member, plannedMembers, List.of(), snapshot.asOf())
                .getStrongIds());
    var unsupported = new ArrayList<Identifier>();
    for (Identifier id : member.getIdentifiersList()) {
      if (unconfirmedIds.contains(id)) {
        unsupported.add(id);
      } else {
        strongIds.addAll(getPatient.apply(id).getStrongIdsList());
      }
    }
    while (true) {
      MemberIdentity known = identity.withStrongIds(strongIds);
      List<Identifier> supported =
          unsupported.stream()
              .filter(
                  id -> MatchPolicy.permitsLink(known.compareWith(Person.of(getPatient.apply(id)))))
              .toList();
      if (supported.isEmpty()) {
        return unsupported;
      }
      unsupported.removeAll(supported);
      supported.forEach(id -> strongIds.addAll(getPatient.apply(id).getStrongIdsList()));
    }
  }

  private SourcePatient getStored(Identifier identifier) {
    return directory.getSourcePatients().getVersion(identifier, snapshot.asOf());
  }

  private SourcePatient getChanged(Identifier identifier) {
    return Objects.requireNonNullElseGet(
        changedPatients.get(identifier), () -> getStored(identifier));
  }
}
