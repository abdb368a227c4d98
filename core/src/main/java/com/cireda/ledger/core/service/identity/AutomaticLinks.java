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
import com.cireda.ledger.core.patient.matching.PersonName;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the one member to whom an unlinked patient may be linked without a steward. */
public final class AutomaticLinks {
  /** {@code holders} has one element per strong identifier of the patient. */
  public record Decision(Link link, Person person, List<StrongIdHolders> holders) {
    /** Voids the entry if one of the numbers has meanwhile come to be shared. */
    public void claimEvidence(Proposal proposal) {
      for (int index = 0; index < holders.size(); index++) {
        // Every batch of a feed may have the same placeholder.
        if (holders.get(index).getOmittedCount() == 0) {
          proposal.claimExclusive(ClaimKeys.hashStrongId(person.strongIds().get(index)));
          holders
              .get(index)
              .getIdentifiersList()
              .forEach(id -> proposal.claimShared(ClaimKeys.hashIdentifier(id)));
        }
      }
    }
  }

  private final Snapshot snapshot;
  private final Directory directory;

  public AutomaticLinks(Snapshot snapshot) {
    this.snapshot = snapshot;
    directory = snapshot.catalog().getDirectory();
  }

  /**
   * No claim guards the names of other members. So the snapshot must have every write that was
   * acknowledged before the patient's statement, and the member index must be complete.
   */
  public Optional<Decision> findLink(SourcePatient patient) {
    return findLink(patient, true);
  }

  /** Without {@code mayReadOtherMembers}, only a name with the member's very words links. */
  Optional<Decision> findLink(SourcePatient patient, boolean mayReadOtherMembers) {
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
          && (comparison.name().isAtLeast(NameAgreement.VARIANT) || !mayBeMasked(holders, patient))
          && (comparison.name() == NameAgreement.SAME
              || !hasOtherPatient(holders, patient.getIdentifier()))
          && (comparison.isNameExact() || !hasMultipleBirth(holders))
          && !isDistinct(identity, patient.getIdentifier())
          && !isShared(holders, identity, patient.getIdentifier())
          && !hasOtherOwner(allMemberIds, memberId, person)
          && (hasSameWords(identity, person)
              || (mayReadOtherMembers && isUnambiguous(identity, person)))) {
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

  /** A source that gives one number two ids and two names may know two people. */
  private static boolean hasOtherPatient(StrongIdHolders holders, Identifier own) {
    return holders.getIdentifiersList().stream()
        .anyMatch(id -> id.getSourceId().equals(own.getSourceId()) && !id.equals(own));
  }

  /** Covers the patients that are linked in the same entry, and those that stay unlinked. */
  private boolean hasMultipleBirth(StrongIdHolders holders) {
    return holders.getIdentifiersList().stream()
        .anyMatch(
            id -> directory.getSourcePatients().getVersion(id, snapshot.asOf()).getMultipleBirth());
  }

  /** Releases before 0.4.0 stored the digests of values such as XXX-XX-1234 too. */
  private boolean mayBeMasked(StrongIdHolders holders, SourcePatient patient) {
    long upgradedAt = snapshot.catalog().getEnvironments().findEngineStartTime(4);
    return directory
        .getStrongIds()
        .getHolders(holders.getStrongId(), upgradedAt - 1)
        .getIdentifiersList()
        .contains(patient.getIdentifier());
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

  private static boolean hasSameWords(MemberIdentity identity, Person person) {
    return !person.name().words().isEmpty()
        && identity.persons().stream().anyMatch(own -> own.name().equals(person.name()));
  }

  /** A twin may have been registered with this member's number. */
  private boolean isUnambiguous(MemberIdentity identity, Person person) {
    Person own = identity.persons().getFirst();
    NameAgreement ownName = identity.compareWith(person).name();
    // January 1 is also the birth date of those who do not know theirs.
    if (!ownName.isAtLeast(NameAgreement.VARIANT)
        && (Placeholders.isPossibleBirthDate(person.birthDate())
            || person.birthDate().endsWith("-01-01"))) {
      return false;
    }
    MemberIndex members = snapshot.catalog().getMatchIndexes().getMembers();
    Function<String, Stream<PersonName>> streamNames =
        word -> members.streamNames(word, identity.memberIds(), snapshot.asOf());
    Predicate<String> isUsed = word -> streamNames.apply(word).findAny().isPresent();
    Predicate<String> isFamilyName =
        word ->
            streamNames
                .apply(word)
                .anyMatch(name -> name.hasUsualOrder() && name.words().getLast().equals(word));
    if (ownName == NameAgreement.OTHER_FAMILY_NAME
        && !own.name().endWithFamilyNames(person.name(), isFamilyName)) {
      return false;
    }
    if (identity.persons().stream()
        .flatMap(known -> GivenNameError.listErrors(known.name(), person.name()).stream())
        .anyMatch(error -> error.mayBeOtherName(isUsed))) {
      return false;
    }
    return listNamesakes(own, person).stream().noneMatch(other -> isRival(other, identity, person));
  }

  /** Lists the automatic links that {@code rival} would have prevented. */
  List<Link> listDoubtedLinks(Member rival) {
    var links = new ArrayList<Link>();
    for (Member member : listNamesakes(Person.of(rival.getDemographics(), List.of()))) {
      if (member.getMemberId().equals(rival.getMemberId()) || !rival.getMergedInto().isEmpty()) {
        continue;
      }
      for (SourcePatient patient :
          directory.getSourcePatients().listStored(member.getIdentifiersList(), snapshot.asOf())) {
        if (AutomaticLinkCheck.isUnconfirmed(snapshot, patient, member)) {
          MemberIdentity identity = readIdentity(member.getMemberId());
          Person person = Person.of(patient);
          if (!hasSameWords(identity, person) && isRival(rival, identity, person)) {
            links.add(
                Link.newBuilder()
                    .setIdentifier(patient.getIdentifier())
                    .setMemberId(member.getMemberId())
                    .build());
          }
        }
      }
    }
    return links;
  }

  /**
   * Lists the members whose birth date and family name resemble those of one of {@code persons}.
   */
  private Collection<Member> listNamesakes(Person... persons) {
    List<String> keys =
        Stream.of(persons)
            .flatMap(person -> BlockingKeys.findFamilyKey(person).stream())
            .distinct()
            .toList();
    return snapshot.catalog().getMatchIndexes().getMembers().listMembers(keys, snapshot.asOf());
  }

  /** Returns whether {@code member} fits the patient as well as {@code identity} does. */
  private boolean isRival(Member member, MemberIdentity identity, Person person) {
    if (identity.memberIds().contains(member.getMemberId())
        || !member.getDemographics().getBirthDate().equals(person.birthDate())) {
      return false;
    }
    PersonName name = Person.of(member.getDemographics(), List.of()).name();
    NameAgreement agreement = NameAgreement.compareNames(name, person.name());
    return agreement.isAtLeast(identity.compareWith(person).name())
        && (agreement.isAtLeast(NameAgreement.VARIANT)
            || (name.hasSameFamilyName(identity.persons().getFirst().name())
                && lacksOwnNumber(member, person)));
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
