package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.MemberIdentity;
import com.cireda.ledger.engine.catalog.MemberIndex;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.patient.Placeholders;
import com.cireda.ledger.engine.patient.matching.BlockingKeys;
import com.cireda.ledger.engine.patient.matching.Comparison;
import com.cireda.ledger.engine.patient.matching.DateAgreement;
import com.cireda.ledger.engine.patient.matching.GivenNameError;
import com.cireda.ledger.engine.patient.matching.MatchPolicy;
import com.cireda.ledger.engine.patient.matching.NameAgreement;
import com.cireda.ledger.engine.patient.matching.Person;
import com.cireda.ledger.engine.patient.matching.PersonName;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.LinkRule;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.StrongIdHolders;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whether a patient may be linked to a member without a steward. The same conditions make a
 * link and keep it, so the order of arrival does not matter. For one thread.
 */
public final class AutomaticLinks {
  private static final int ADULT_AGE_YEARS = 18;
  private static final String UNSUPPORTED =
      "their numbers, names, birth dates or multiple birth no longer support that";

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

  /**
   * Why a link does not hold.
   *
   * @param rivals the members whose name fits the patient as well
   */
  record Doubt(String cause, List<Member> rivals) {
    static Optional<Doubt> of(String cause) {
      return Optional.of(new Doubt(cause, List.of()));
    }
  }

  private final Snapshot snapshot;
  private final MatchView view;

  public AutomaticLinks(Snapshot snapshot) {
    this(snapshot, CatalogChange.getDefaultInstance());
  }

  /** Decides as after the entry that has {@code planned}. */
  AutomaticLinks(Snapshot snapshot, CatalogChange planned) {
    this.snapshot = snapshot;
    view = new MatchView(snapshot, planned);
  }

  MatchView getView() {
    return view;
  }

  /**
   * The member index must be complete. No claim guards the names of other members, so the matcher
   * checks each new link again.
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
    List<StrongIdHolders> allHolders = person.strongIds().stream().map(view::getHolders).toList();
    for (StrongIdHolders holders : allHolders) {
      List<Member> members = view.listMembers(holders, patient.getIdentifier());
      if (members.size() == 1) {
        MemberIdentity identity = readEvidence(members.getFirst(), patient);
        if ((mayReadOtherMembers || hasSameWords(identity, person))
            && findDoubt(patient, identity, holders).isEmpty()) {
          var rule =
              LinkRule.newBuilder()
                  .setIdentifierType(PatientStatement.getStrongIdType(holders.getStrongId()))
                  .setPolicyVersion(
                      MatchPolicy.getVersion(snapshot.getEnvironment().engineVersion()));
          var link =
              Link.newBuilder()
                  .setIdentifier(patient.getIdentifier())
                  .setMemberId(members.getFirst().getMemberId())
                  .setRule(rule);
          return Optional.of(new Decision(link.build(), person, allHolders));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns why {@code patient} would not be linked to {@code member} if it were unlinked. */
  Optional<Doubt> findDoubt(SourcePatient patient, Member member) {
    return findDoubt(patient, readEvidence(member, patient));
  }

  private Optional<Doubt> findDoubt(SourcePatient patient, MemberIdentity identity) {
    List<StrongIdHolders> allHolders =
        Person.of(patient).strongIds().stream().map(view::getHolders).toList();
    Optional<Doubt> first = Optional.empty();
    for (StrongIdHolders holders : allHolders) {
      if (identity.getStrongIds().contains(holders.getStrongId())) {
        Optional<Doubt> doubt = findDoubt(patient, identity, holders);
        if (doubt.isEmpty()) {
          return doubt;
        }
        first = first.or(() -> doubt);
      }
    }
    return first.or(() -> Doubt.of(UNSUPPORTED));
  }

  /** Checks every condition of a link by the number of {@code holders}. */
  private Optional<Doubt> findDoubt(
      SourcePatient patient, MemberIdentity identity, StrongIdHolders holders) {
    Person person = Person.of(patient);
    Identifier own = patient.getIdentifier();
    Comparison comparison = identity.compareWith(person);
    if (!identity.getStrongIds().contains(holders.getStrongId())
        || !MatchPolicy.permitsLink(comparison)
        || (!comparison.name().isAtLeast(NameAgreement.VARIANT) && mayBeMasked(holders, patient))) {
      return Doubt.of(UNSUPPORTED);
    }
    if (comparison.name() != NameAgreement.SAME && isMinor(person)) {
      return Doubt.of("a minor, who may live with a twin, needs the same name");
    }
    if (holders.getOmittedCount() > 0) {
      return Doubt.of("so many patients have its number that it is a placeholder");
    }
    if (isDistinct(identity, own)) {
      return Doubt.of("a steward has stated that they are different people");
    }
    Optional<Member> owner =
        view.listMembers(holders, own).stream()
            .filter(other -> !identity.memberIds().contains(other.getMemberId()))
            .findFirst()
            .or(() -> findOtherOwner(patient, identity, holders));
    if (owner.isPresent()) {
      return Doubt.of("member '" + owner.get().getMemberId() + "' has its number too");
    }
    for (Identifier other : holders.getIdentifiersList()) {
      if (!other.equals(own)
          && (mayBeRelative(view.getPatient(other), patient, identity, comparison)
              || (!isKnownMember(other, identity)
                  && findOtherOwner(view.getPatient(other), identity, holders).isPresent()))) {
        return Doubt.of(
            "a patient of source '"
                + other.getSourceId()
                + "' has its number too, and may be another person");
      }
    }
    return hasSameWords(identity, person) ? Optional.empty() : findNameDoubt(identity, person);
  }

  /**
   * Returns whether {@code other}, which has the number of {@code patient}, shows that two people
   * may present it.
   */
  private boolean mayBeRelative(
      SourcePatient other, SourcePatient patient, MemberIdentity identity, Comparison comparison) {
    Person own = identity.persons().getFirst();
    Person otherPerson = Person.of(other).completeName(own);
    Comparison withMember = identity.compareWith(otherPerson);
    boolean isUnlinked = view.findMemberId(other.getIdentifier()) == null;
    if (isUnlinked
        && (isDistinct(identity, other.getIdentifier())
            || MatchPolicy.indicatesTwoPeople(withMember))) {
      return true;
    }
    if (comparison.isNameExact()) {
      return false;
    }
    Comparison withPatient = Comparison.of(Person.of(patient).completeName(own), otherPerson);
    return other.getMultipleBirth()
        || !withPatient.differentIdTypes().isEmpty()
        || (isUnlinked && withMember.name() == NameAgreement.SIMILAR)
        || (comparison.name() == NameAgreement.SAME
            // Both may have a middle name that the member lacks.
            ? withMember.name() == NameAgreement.SAME
                && !withPatient.name().isAtLeast(NameAgreement.VARIANT)
            // A source that gives one number two ids and two names may know two people.
            : other.getIdentifier().getSourceId().equals(patient.getIdentifier().getSourceId())
                && !withPatient.isNameExact());
  }

  /**
   * Returns the member without what {@code patient} has given it. Another automatically linked
   * patient's numbers count only once its own link holds, so that two never support each other.
   */
  private MemberIdentity readEvidence(Member member, SourcePatient patient) {
    List<SourcePatient> others =
        view.listPatients(member).stream()
            .filter(other -> !other.getIdentifier().equals(patient.getIdentifier()))
            .toList();
    Member described = revertName(member, patient);
    MemberIdentity identity = view.readIdentity(described, others);
    var unsupported =
        new ArrayList<>(
            others.stream().filter(other -> view.isUnconfirmed(other, member)).toList());
    while (!unsupported.isEmpty()) {
      MemberIdentity known =
          identity.withStrongIds(
              view.readIdentity(
                      described,
                      others.stream().filter(other -> !unsupported.contains(other)).toList())
                  .getStrongIds());
      if (!unsupported.removeIf(
          other ->
              !known.getStrongIds().containsAll(other.getStrongIdsList())
                  && findDoubt(other, known).isEmpty())) {
        return known;
      }
    }
    return identity;
  }

  /** Returns {@code member} with its name before {@code patient} corrected that. */
  private Member revertName(Member member, SourcePatient patient) {
    List<SourcePatient.Correction> renames =
        patient.getCorrectionsList().stream()
            .filter(correction -> !correction.getValues().getName().isEmpty())
            .toList();
    Member earlier =
        view.isUnconfirmed(patient, member)
                && renames.stream()
                    .anyMatch(rename ->
                        rename.getValues().getName().equals(member.getDemographics().getName()))
            ? snapshot
                .catalog()
                .getDirectory()
                .readMember(member.getMemberId(), renames.getFirst().getSystemTime())
            : null;
    return earlier == null
        ? member
        : member.toBuilder()
            .setDemographics(
                member.getDemographics().toBuilder().setName(earlier.getDemographics().getName()))
            .build();
  }

  /** Releases before 0.4.0 stored the digests of values such as XXX-XX-1234 too. */
  private boolean mayBeMasked(StrongIdHolders holders, SourcePatient patient) {
    long upgradedAt =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.PATIENT_MATCHING);
    return snapshot
        .catalog()
        .getDirectory()
        .getStrongIds()
        .getHolders(holders.getStrongId(), upgradedAt - 1)
        .getIdentifiersList()
        .contains(patient.getIdentifier());
  }

  /**
   * Finds a twin or a duplicate who has another number of {@code patient} than that of {@code
   * holders}. A spouse's does not count.
   */
  private Optional<Member> findOtherOwner(
      SourcePatient patient, MemberIdentity identity, StrongIdHolders holders) {
    Person person = Person.of(patient);
    return person.strongIds().stream()
        .filter(id -> !id.equals(holders.getStrongId()))
        .flatMap(id -> view.listMembers(view.getHolders(id), patient.getIdentifier()).stream())
        .filter(other ->
            !identity.memberIds().contains(other.getMemberId())
                && view.readIdentity(other).compareWith(person).birthDate()
                    != DateAgreement.DIFFERENT)
        .findFirst();
  }

  /** Returns whether an enrolment or a steward has linked the patient to the member. */
  private boolean isKnownMember(Identifier patient, MemberIdentity identity) {
    return identity.member().getMemberId().equals(view.findMemberId(patient))
        && !view.isUnconfirmed(view.getPatient(patient), identity.member());
  }

  private boolean isMinor(Person person) {
    LocalDate today = LocalDate.ofEpochDay(TimeUnit.MICROSECONDS.toDays(snapshot.asOf()));
    return person.birthDate().compareTo(today.minusYears(ADULT_AGE_YEARS).toString()) > 0;
  }

  private static boolean hasSameWords(MemberIdentity identity, Person person) {
    return !person.name().words().isEmpty()
        && identity.persons().stream().anyMatch(own -> own.name().equals(person.name()));
  }

  /** A twin may have been registered with this member's number. */
  private Optional<Doubt> findNameDoubt(MemberIdentity identity, Person person) {
    List<String> keys =
        Stream.of(identity.persons().getFirst(), person)
            .flatMap(named -> BlockingKeys.findFamilyKey(named).stream())
            .distinct()
            .toList();
    List<Member> rivals =
        view.listNamesakes(keys).stream()
            .filter(other -> isRival(other, identity, person))
            .toList();
    if (!rivals.isEmpty()) {
      return Optional.of(
          new Doubt("it may be member '" + rivals.getFirst().getMemberId() + "'", rivals));
    }
    return hasFormerName(identity, person) || isUnambiguous(identity, person)
        ? Optional.empty()
        : Doubt.of("its name may be a twin's");
  }

  /** Returns whether the member had the name of {@code person} before its family name changed. */
  private boolean hasFormerName(MemberIdentity identity, Person person) {
    return identity.compareWith(person).name() == NameAgreement.OTHER_FAMILY_NAME
        && snapshot
            .catalog()
            .getDirectory()
            .streamVersions(identity.member().getMemberId(), snapshot.asOf())
            .map(version -> version.member().getDemographics())
            .filter(former ->
                !former
                    .getName()
                    .equals(
                        view.getMember(identity.member().getMemberId())
                            .getDemographics()
                            .getName()))
            .anyMatch(former ->
                former.getBirthDate().equals(person.birthDate())
                    && Person.of(former, List.of()).name().equals(person.name()));
  }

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
    return identity.persons().stream()
        .flatMap(known -> GivenNameError.listErrors(known.name(), person.name()).stream())
        .noneMatch(error -> error.mayBeOtherName(isUsed));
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
    return view.readIdentity(view.getSurvivor(member.getMemberId()))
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
}
