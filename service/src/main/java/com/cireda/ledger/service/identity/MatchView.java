package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.catalog.MemberIdentity;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.StrongIdHolders;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the link policy reads: a snapshot, with the changes of a planned entry. For one thread. */
final class MatchView {
  private final Snapshot snapshot;
  private final Directory directory;
  private final Map<String, Member> plannedMembers = new HashMap<>();
  private final Map<Identifier, SourcePatient> patients = new HashMap<>();
  private final Map<Identifier, String> plannedLinks = new HashMap<>();
  private final Set<Identifier> plannedPatientIds = new HashSet<>();
  private final List<Identifier> plannedSplitIdentifiers;
  private final ListMultimap<String, Identifier> plannedPatientsByStrongId =
      ArrayListMultimap.create();
  private final ListMultimap<String, String> plannedMemberIdsByStrongId =
      ArrayListMultimap.create();

  MatchView(Snapshot snapshot, CatalogChange planned) {
    this.snapshot = snapshot;
    directory = snapshot.catalog().getDirectory();
    plannedSplitIdentifiers =
        planned.getIdentityChange().getKind() == IdentityChange.Kind.SPLIT
            ? planned.getIdentityChange().getIdentifiersList()
            : List.of();
    for (Member member : planned.getMembersList()) {
      plannedMembers.put(member.getMemberId(), member);
      member
          .getStrongIdsList()
          .forEach(id -> plannedMemberIdsByStrongId.put(id, member.getMemberId()));
    }
    for (SourcePatient patient : planned.getSourcePatientsList()) {
      patients.put(patient.getIdentifier(), patient);
      plannedPatientIds.add(patient.getIdentifier());
      patient
          .getStrongIdsList()
          .forEach(id -> plannedPatientsByStrongId.put(id, patient.getIdentifier()));
    }
    planned
        .getLinksList()
        .forEach(link -> plannedLinks.put(link.getIdentifier(), link.getMemberId()));
  }

  Member getMember(String memberId) {
    return Objects.requireNonNullElseGet(
        plannedMembers.get(memberId), () -> directory.readMember(memberId, snapshot.asOf()));
  }

  Member getSurvivor(String memberId) {
    Member member = getMember(memberId);
    return member.getMergedInto().isEmpty() ? member : getSurvivor(member.getMergedInto());
  }

  SourcePatient getPatient(Identifier identifier) {
    return patients.computeIfAbsent(
        identifier, _ -> directory.getSourcePatients().getVersion(identifier, snapshot.asOf()));
  }

  @Nullable String findMemberId(Identifier identifier) {
    String planned = plannedLinks.get(identifier);
    return planned == null ? directory.getLinkedMemberId(identifier, snapshot.asOf()) : planned;
  }

  /**
   * Returns whether {@code member} has the patient only by an automatic link and merges. A split
   * confirms the patients that it moves to another person, but not those that it leaves.
   */
  boolean isUnconfirmed(SourcePatient patient, Member member) {
    if (patient.getMatchedMemberId().isEmpty()) {
      return false;
    }
    Identifier id = patient.getIdentifier();
    return getSurvivor(patient.getMatchedMemberId()).getMemberId().equals(member.getMemberId())
        || (member.getMemberId().equals(findMemberId(id))
            && !plannedSplitIdentifiers.contains(id)
            && !MemberHistory.isSplitFromMember(snapshot, id, patient.getMatchedMemberId()));
  }

  List<SourcePatient> listPatients(Member member) {
    return member.getIdentifiersList().stream()
        .map(this::getPatient)
        .filter(SourcePatient::hasIdentifier)
        .toList();
  }

  MemberIdentity readIdentity(Member member, List<SourcePatient> linked) {
    return MemberIdentity.of(directory, member, plannedMembers, linked, snapshot.asOf());
  }

  MemberIdentity readIdentity(Member member) {
    return readIdentity(member, listPatients(member));
  }

  StrongIdHolders getHolders(String strongId) {
    StrongIdHolders stored = directory.getStrongIds().getHolders(strongId, snapshot.asOf());
    if (plannedMembers.isEmpty() && plannedPatientIds.isEmpty()) {
      return stored;
    }
    return stored.toBuilder()
        .setStrongId(strongId)
        .clearIdentifiers()
        .addAllIdentifiers(
            Iterables.concat(
                Iterables.filter(
                    stored.getIdentifiersList(), id -> !plannedPatientIds.contains(id)),
                plannedPatientsByStrongId.get(strongId)))
        .clearMemberIds()
        .addAllMemberIds(
            Iterables.concat(
                Iterables.filter(stored.getMemberIdsList(), id -> !plannedMembers.containsKey(id)),
                plannedMemberIdsByStrongId.get(strongId)))
        .build();
  }

  /** Lists the members that have the number, other than through {@code excluded}. */
  List<Member> listMembers(StrongIdHolders holders, Identifier excluded) {
    return Stream.concat(
            holders.getIdentifiersList().stream()
                .filter(id -> !id.equals(excluded))
                .flatMap(id -> Stream.ofNullable(findMemberId(id))),
            holders.getMemberIdsList().stream())
        .distinct()
        .map(this::getSurvivor)
        .distinct()
        .filter(member -> !member.getRemovedStrongIdsList().contains(holders.getStrongId()))
        .toList();
  }

  /** Lists the members that have one of {@code blockingKeys} in the snapshot, as they will be. */
  List<Member> listNamesakes(List<String> blockingKeys) {
    return snapshot
        .catalog()
        .getMatchIndexes()
        .getMembers()
        .listMembers(blockingKeys, snapshot.asOf())
        .stream()
        .map(member -> plannedMembers.getOrDefault(member.getMemberId(), member))
        .toList();
  }
}
