package com.cireda.ledger.service.matching;

import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.catalog.MemberIdentity;
import com.cireda.ledger.engine.catalog.ProbableMatches;
import com.cireda.ledger.engine.patient.PlainNames;
import com.cireda.ledger.engine.patient.matching.BlockingKeys;
import com.cireda.ledger.engine.patient.matching.Comparison;
import com.cireda.ledger.engine.patient.matching.MatchPolicy;
import com.cireda.ledger.engine.patient.matching.Person;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.StrongIdHolders;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.MatchCandidate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Compares patients and members as of one snapshot. */
final class CandidateFinder {
  private static final int MAX_CANDIDATE_COUNT = 10;
  private static final int MAX_PATIENTS_PER_KEY = 1000;

  private final Snapshot snapshot;
  private final Directory directory;
  private final ProbableMatches matches;
  private final int policyVersion;
  private long comparisonCount;

  CandidateFinder(Snapshot snapshot) {
    this.snapshot = snapshot;
    directory = snapshot.catalog().getDirectory();
    matches = snapshot.catalog().getProbableMatches();
    policyVersion = MatchPolicy.getVersion(snapshot.getEnvironment().engineVersion());
  }

  /** Returns the work so far. A member with many identifiers counts as several. */
  long getComparisonCount() {
    return comparisonCount;
  }

  SourcePatient getPatient(Identifier identifier) {
    return directory.getSourcePatients().getVersion(identifier, snapshot.asOf()).toBuilder()
        .setIdentifier(identifier)
        .build();
  }

  boolean isUnlinked(Identifier identifier) {
    return directory.getLinkedMemberId(identifier, snapshot.asOf()) == null;
  }

  /** Returns the grade of an unlinked patient's best candidate. */
  MatchGrade gradePatient(SourcePatient patient) {
    Person person = Person.of(patient);
    // Most probable members have this key, and each further one costs a scan.
    List<String> familyKey = BlockingKeys.findFamilyKey(person).stream().toList();
    return getBestGrade(listCandidates(patient, familyKey)) == MatchGrade.PROBABLE
        ? MatchGrade.PROBABLE
        : getBestGrade(listCandidates(patient));
  }

  private static MatchGrade getBestGrade(List<MatchCandidate.Patient> candidates) {
    return candidates.stream()
        .map(MatchCandidate::getGrade)
        .max(Comparator.naturalOrder())
        .orElse(MatchGrade.UNMATCHED);
  }

  List<String> listProbableMemberIds(SourcePatient patient) {
    List<String> dateKeys =
        Person.listDescriptions(patient).stream()
            .flatMap(person -> BlockingKeys.listDateKeys(person).stream())
            .distinct()
            .toList();
    return listCandidates(patient, dateKeys).stream()
        .filter(candidate -> candidate.getGrade() == MatchGrade.PROBABLE)
        .map(candidate -> candidate.member().getMemberId())
        .toList();
  }

  /** Lists the best candidates of an unlinked patient, by descending score. */
  List<MatchCandidate.Patient> listCandidates(SourcePatient patient) {
    return listCandidates(patient, BlockingKeys.listKeys(patient));
  }

  private List<MatchCandidate.Patient> listCandidates(
      SourcePatient patient, List<String> blockingKeys) {
    List<Person> descriptions = Person.listDescriptions(patient);
    var memberIds = new TreeSet<String>();
    streamHolders(descriptions.stream().flatMap(person -> person.strongIds().stream()).toList())
        .forEach(holders -> memberIds.addAll(directory.listMemberIds(holders, snapshot.asOf())));
    for (Member member :
        snapshot
            .catalog()
            .getMatchIndexes()
            .getMembers()
            .listMembers(blockingKeys, snapshot.asOf())) {
      comparisonCount++;
      // Reading a member's strong identifiers takes a lookup per source, and can now only lower it.
      if (PlainNames.listSpellings(member).stream()
          .map(spelling -> Person.of(spelling, List.of()))
          .anyMatch(own ->
              descriptions.stream()
                  .anyMatch(person -> MatchPolicy.isCandidate(Comparison.of(own, person))))) {
        memberIds.add(
            member.getMergedInto().isEmpty()
                ? member.getMemberId()
                : directory.resolveMerges(member.getMemberId(), snapshot.asOf()));
      }
    }
    return memberIds.stream()
        .map(this::readIdentity)
        .filter(identity -> !matches.isDistinct(identity, patient.getIdentifier(), snapshot.asOf()))
        .map(identity -> compareWithPatient(identity, patient))
        .filter(candidate -> MatchPolicy.isCandidate(candidate.comparison()))
        .sorted(Comparator.comparingInt(MatchCandidate::getScore).reversed())
        .limit(MAX_CANDIDATE_COUNT)
        .toList();
  }

  MatchCandidate.Patient compareWithPatient(MemberIdentity identity, SourcePatient patient) {

    return new MatchCandidate.Patient(
        identity.member(),
        patient,
        matches.hasFacts(patient.getIdentifier(), snapshot.asOf()),
        identity.compareWith(patient),
        policyVersion);
  }

  /** Lists the member's candidates among the unlinked patients. */
  List<MatchCandidate.Patient> listCandidates(MemberIdentity identity) {
    return listPatients(identity).stream()
        .filter(id -> !matches.isDistinct(identity, id, snapshot.asOf()))
        .map(id -> compareWithPatient(identity, getPatient(id)))
        .filter(candidate -> MatchPolicy.isCandidate(candidate.comparison()))
        .toList();
  }

  /** Lists the unlinked patients that match the member, or that have one of its numbers. */
  Set<Identifier> listPatients(MemberIdentity identity) {
    var patients = new LinkedHashSet<>(listUnlinkedHolders(identity.getStrongIds()));
    Stream.concat(
            identity.persons().stream().flatMap(person -> BlockingKeys.listKeys(person).stream()),
            identity.getStrongIds().stream())
        .distinct()
        .flatMap(key ->
            snapshot
                .catalog()
                .getMatchIndexes()
                .getPatients()
                .streamPatients(key, snapshot.asOf())
                .filter(this::isUnlinked)
                .limit(MAX_PATIENTS_PER_KEY))
        .distinct()
        .filter(id -> MatchPolicy.isCandidate(identity.compareWith(getPatient(id))))
        .forEach(patients::add);
    return patients;
  }

  List<Identifier> listUnlinkedHolders(List<String> strongIds) {
    return streamHolders(strongIds)
        .flatMap(holders -> holders.getIdentifiersList().stream())
        .filter(this::isUnlinked)
        .toList();
  }

  /**
   * Lists the pairs of members that have this number or namesake key, and no lower one in common.
   */
  List<MatchCandidate.Duplicate> listDuplicates(StrongIdHolders holders) {
    Set<String> memberIds = directory.listMemberIds(holders, snapshot.asOf());
    if (memberIds.size() < 2 || holders.getOmittedCount() > 0) {
      return List.of();
    }
    List<MemberIdentity> identities = memberIds.stream().sorted().map(this::readIdentity).toList();
    var duplicates = new ArrayList<MatchCandidate.Duplicate>();
    for (int index = 0; index < identities.size(); index++) {
      MemberIdentity first = identities.get(index);
      for (MemberIdentity second : identities.subList(index + 1, identities.size())) {
        comparisonCount++;
        boolean isLowestNumber =
            streamHolders(
                    listDuplicateKeys(first).stream()
                        .filter(listDuplicateKeys(second)::contains)
                        .sorted()
                        .toList())
                .filter(indexed -> !indexed.getStrongId().isEmpty())
                .limit(1)
                .anyMatch(lowest -> lowest.getStrongId().equals(holders.getStrongId()));
        MatchCandidate.Duplicate duplicate = compareMembers(first, second);
        if (isLowestNumber
            && MatchPolicy.isCandidate(duplicate.comparison())
            && !areDistinct(first, second)) {
          duplicates.add(duplicate);
        }
      }
    }
    return duplicates;
  }

  /** Lists the member's numbers, and the namesake keys of its merge tree. */
  static List<String> listDuplicateKeys(MemberIdentity identity) {
    return Stream.concat(
            identity.getStrongIds().stream(),
            identity.persons().stream()
                .flatMap(person -> BlockingKeys.findNamesakeKey(person).stream()))
        .distinct()
        .toList();
  }

  MatchCandidate.Duplicate compareMembers(MemberIdentity first, MemberIdentity second) {
    return new MatchCandidate.Duplicate(
        first.member(),
        second.member(),
        first.compareWith(second.persons().getFirst()),
        policyVersion);
  }

  /** Returns whether a steward has distinguished the two, or a split has separated them. */
  private boolean areDistinct(MemberIdentity first, MemberIdentity second) {
    return matches.areDistinct(first, second, snapshot.asOf())
        || hasLostIdentifier(first, second)
        || hasLostIdentifier(second, first);
  }

  private boolean hasLostIdentifier(MemberIdentity former, MemberIdentity current) {
    Set<Identifier> identifiers = Set.copyOf(current.member().getIdentifiersList());
    return former.memberIds().stream()
        .flatMap(memberId -> directory.streamVersions(memberId, snapshot.asOf()))
        .anyMatch(
            version -> !Collections.disjoint(identifiers, version.member().getIdentifiersList()));
  }

  MemberIdentity readIdentity(String memberId) {
    Member member = Objects.requireNonNull(directory.readMember(memberId, snapshot.asOf()));
    comparisonCount += 1 + member.getIdentifiersCount();
    return MemberIdentity.of(directory, member, snapshot.asOf());
  }

  /** Omits the numbers that have so many holders that they are placeholders. */
  private Stream<StrongIdHolders> streamHolders(List<String> strongIds) {
    return strongIds.stream()
        .map(id -> directory.getStrongIds().getHolders(id, snapshot.asOf()))
        .filter(holders -> holders.getOmittedCount() == 0);
  }
}
