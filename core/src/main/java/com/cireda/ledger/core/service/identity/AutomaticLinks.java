package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory;
import com.cireda.ledger.core.catalog.MemberIdentity;
import com.cireda.ledger.core.catalog.MemberIndex;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Link;
import com.cireda.ledger.core.model.LinkRule;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.model.StrongIdHolders;
import com.cireda.ledger.core.patient.PatientStatement;
import com.cireda.ledger.core.patient.Placeholders;
import com.cireda.ledger.core.patient.matching.BlockingKeys;
import com.cireda.ledger.core.patient.matching.Comparison;
import com.cireda.ledger.core.patient.matching.DateAgreement;
import com.cireda.ledger.core.patient.matching.GivenNameError;
import com.cireda.ledger.core.patient.matching.MatchPolicy;
import com.cireda.ledger.core.patient.matching.NameAgreement;
import com.cireda.ledger.core.patient.matching.Person;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the one member to whom an unlinked patient may be linked without a steward. */
public final class AutomaticLinks {
  /** {@code holders} has one element per strong identifier of the patient. */
  public record Decision(Link link, Person person, List<StrongIdHolders> holders) {
    /** Voids the entry if one of the numbers has meanwhile come to be shared. */
    public void claimEvidence(Proposal proposal) {
      person.strongIds().forEach(id -> proposal.claimShared(ClaimKeys.hashStrongId(id)));
      holders.stream()
          .flatMap(holder -> holder.getIdentifiersList().stream())
          .forEach(identifier -> proposal.claimShared(ClaimKeys.hashIdentifier(identifier)));
    }
  }

  private final Snapshot snapshot;
  private final Directory directory;

  public AutomaticLinks(Snapshot snapshot) {
    this.snapshot = snapshot;
    directory = snapshot.catalog().getDirectory();
  }

  /** The snapshot must include the patient's statement, and the member index must be complete. */
  public Optional<Decision> findLink(SourcePatient patient) {
    return findLink(patient, NameAgreement.UNKNOWN);
  }

  /** Needs no other member's name, which no claim guards against a lagging snapshot. */
  Optional<Decision> findLinkWithSameName(SourcePatient patient) {
    return findLink(patient, NameAgreement.SAME);
  }

  private Optional<Decision> findLink(SourcePatient patient, NameAgreement weakestName) {
    if (patient.getStrongIdsCount() == 0) {
      return Optional.empty();
    }
    Person person = Person.of(patient);
    List<StrongIdHolders> allHolders =
        person.strongIds().stream()
            .map(id -> directory.getStrongIds().getHolders(id, snapshot.asOf()))
            .toList();
    List<Set<String>> allMemberIds =
        allHolders.stream()
            .map(holders -> directory.listMemberIds(holders, snapshot.asOf()))
            .toList();
    for (int index = 0; index < allHolders.size(); index++) {
      StrongIdHolders holders = allHolders.get(index);
      if (allMemberIds.get(index).size() != 1 || holders.getOmittedCount() > 0) {
        continue;
      }
      String memberId = allMemberIds.get(index).iterator().next();
      MemberIdentity identity = readIdentity(memberId);
      Comparison comparison = identity.compareWith(person);
      if (MatchPolicy.permitsLink(comparison)
          && comparison.name().isAtLeast(weakestName)
          && !isDistinct(identity, patient.getIdentifier())
          && !isShared(holders, identity, patient.getIdentifier())
          && !hasOtherOwner(allMemberIds, memberId, person)
          && (comparison.name() == NameAgreement.SAME || isUnambiguous(identity, person))) {
        var rule =
            LinkRule.newBuilder()
                .setIdentifierType(PatientStatement.getStrongIdType(holders.getStrongId()))
                .setPolicyVersion(MatchPolicy.VERSION);
        var link =
            Link.newBuilder()
                .setIdentifier(patient.getIdentifier())
                .setMemberId(memberId)
                .setRule(rule);
        return Optional.of(new Decision(link.build(), person, allHolders));
      }
    }
    return Optional.empty();
  }

  /** Returns whether another unlinked patient has the number and is not this member. */
  private boolean isShared(StrongIdHolders holders, MemberIdentity identity, Identifier own) {
    return holders.getIdentifiersList().stream()
        .filter(id -> !id.equals(own) && directory.getLinkedMemberId(id, snapshot.asOf()) == null)
        .anyMatch(id ->
            isDistinct(identity, id)
                || MatchPolicy.indicatesTwoPeople(
                    identity.compareWith(
                        Person.of(directory.getSourcePatients().getVersion(id, snapshot.asOf())))));
  }

  /** Returns whether another number of the patient belongs to a twin or a duplicate. */
  private boolean hasOtherOwner(List<Set<String>> allMemberIds, String memberId, Person person) {
    return allMemberIds.stream()
        .flatMap(Set::stream)
        .anyMatch(id ->
            !id.equals(memberId)
                && readIdentity(id).compareWith(person).birthDate() != DateAgreement.DIFFERENT);
  }

  /** A twin may have been registered with this member's number. */
  private boolean isUnambiguous(MemberIdentity identity, Person person) {
    Person own = identity.persons().getFirst();
    NameAgreement ownName = identity.compareWith(person).name();
    if (ownName == NameAgreement.UNKNOWN && Placeholders.isPossibleBirthDate(person.birthDate())) {
      return false;
    }
    MemberIndex members = snapshot.catalog().getMatchIndexes().getMembers();
    Predicate<String> isUsed =
        word -> members.hasGivenName(word, identity.memberIds(), snapshot.asOf());
    if (identity.persons().stream()
        .flatMap(known -> GivenNameError.find(known.name(), person.name()).stream())
        .anyMatch(error -> error.mayBeOtherName(isUsed))) {
      return false;
    }
    var blockingKeys = new LinkedHashSet<>(BlockingKeys.listDateKeys(own));
    blockingKeys.addAll(BlockingKeys.listDateKeys(person));
    for (Member member : members.listMembers(blockingKeys, snapshot.asOf())) {
      if (identity.memberIds().contains(member.getMemberId())
          || !member.getDemographics().getBirthDate().equals(person.birthDate())) {
        continue;
      }
      Person other = Person.of(member.getDemographics(), List.of());
      NameAgreement otherName = NameAgreement.compareNames(other.name(), person.name());
      boolean isRelative = other.name().hasSameFamilyName(own.name());
      if (otherName.isAtLeast(ownName)
          && (otherName.isAtLeast(NameAgreement.VARIANT)
              || (isRelative && lacksOwnNumber(member, person)))) {
        return false;
      }
    }
    return true;
  }

  private boolean lacksOwnNumber(Member member, Person person) {
    return readIdentity(directory.resolveMerges(member.getMemberId(), snapshot.asOf()))
        .compareWith(person)
        .differentIdTypes()
        .isEmpty();
  }

  private boolean isDistinct(MemberIdentity identity, Identifier identifier) {
    return snapshot
        .catalog()
        .getProbableMatches()
        .isDistinct(identity, identifier, snapshot.asOf());
  }

  private MemberIdentity readIdentity(String memberId) {
    return MemberIdentity.of(
        directory,
        Objects.requireNonNull(directory.readMember(memberId, snapshot.asOf())),
        snapshot.asOf());
  }
}
