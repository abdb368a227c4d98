package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.engine.patient.PlainNames;
import com.cireda.ledger.engine.patient.matching.Comparison;
import com.cireda.ledger.engine.patient.matching.MatchPolicy;
import com.cireda.ledger.engine.patient.matching.Person;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What matching knows about a member. A source may know the person by the name or birth date of a
 * merged member.
 *
 * @param memberIds its own, and those of the members that are merged into it
 * @param persons one per distinct name, birth date and sex, each with all strong identifiers
 */
public record MemberIdentity(Member member, List<String> memberIds, List<Person> persons) {
  private static final int MAX_MERGED_MEMBER_COUNT = 1000;

  public static MemberIdentity of(Directory directory, Member member, long asOf) {
    List<SourcePatient> patients =
        directory.getSourcePatients().listStored(member.getIdentifiersList(), asOf);
    return of(directory, member, Map.of(), patients, asOf);
  }

  /**
   * {@code plannedMembers} replace the stored versions of merged members, by id. {@code patients}
   * are those that are linked to the member.
   */
  public static MemberIdentity of(
      Directory directory,
      Member member,
      Map<String, Member> plannedMembers,
      List<SourcePatient> patients,
      long asOf) {
    Traverser<Member> traverser =
        Traverser.forTree(parent ->
            Lists.transform(
                parent.getMergedFromList(),
                id ->
                    Objects.requireNonNullElseGet(
                        plannedMembers.get(id),
                        () -> Objects.requireNonNull(directory.getMember(id, asOf)))));
    List<Member> mergeTree =
        member.getMergedFromCount() == 0
            ? List.of(member)
            : Streams.stream(traverser.depthFirstPreOrder(member))
                .limit(MAX_MERGED_MEMBER_COUNT)
                .toList();
    var strongIds = new LinkedHashSet<String>();
    mergeTree.forEach(merged -> strongIds.addAll(merged.getStrongIdsList()));
    patients.forEach(patient -> strongIds.addAll(patient.getStrongIdsList()));
    mergeTree.stream()
        .flatMap(merged -> merged.getRemovedStrongIdsList().stream())
        .filter(id -> !member.getStrongIdsList().contains(id))
        .forEach(strongIds::remove);
    // A member who was enrolled from HL7 has no middle name of its own.
    String middleName =
        patients.stream()
            .filter(patient ->
                !patient.getMiddleName().isEmpty()
                    && patient.getMatchedMemberId().isEmpty()
                    && DemographicMatch.hasEqualNames(
                        patient.getCurrent(), member.getDemographics()))
            .map(SourcePatient::getMiddleName)
            .findFirst()
            .orElse("");
    boolean isMultipleBirth = patients.stream().anyMatch(SourcePatient::getMultipleBirth);
    return new MemberIdentity(
        member,
        mergeTree.stream().map(Member::getMemberId).toList(),
        mergeTree.stream()
            .flatMap(merged -> PlainNames.listSpellings(merged).stream())
            .map(spelling -> Person.of(spelling, strongIds).addDetails(middleName, isMultipleBirth))
            .distinct()
            .toList());
  }

  public MemberIdentity withStrongIds(List<String> strongIds) {
    List<String> copy = List.copyOf(strongIds);
    return new MemberIdentity(
        member,
        memberIds,
        persons.stream()
            .map(own ->
                new Person(own.name(), own.birthDate(), own.sex(), copy, own.isMultipleBirth()))
            .toList());
  }

  public List<String> getStrongIds() {
    return persons.getFirst().strongIds();
  }

  /** Returns the comparison with the highest score. */
  public Comparison compareWith(Person other) {
    return Collections.max(
        persons.stream().map(person -> Comparison.of(person, other)).toList(),
        Comparator.comparingInt(MatchPolicy::computeScore));
  }

  /**
   * Returns the comparison with the highest score, among the patient's description and its hints.
   */
  public Comparison compareWith(SourcePatient patient) {
    return Collections.max(
        Lists.transform(Person.listDescriptions(patient), this::compareWith),
        Comparator.comparingInt(MatchPolicy::computeScore));
  }
}
