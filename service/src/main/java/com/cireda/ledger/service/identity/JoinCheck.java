package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.catalog.MemberIdentity;
import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.engine.patient.Placeholders;
import com.cireda.ledger.engine.patient.matching.NameAgreement;
import com.cireda.ledger.engine.patient.matching.PersonName;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which a crosswalk, an enrolment or a source joins two records without a
 * steward's confirmation.
 */
public record JoinCheck(Snapshot snapshot) {
  static final String DISTINCT = "a steward has stated that they are different people";

  /**
   * Returns why the unlinked patient whom its source describes as {@code stated} may not be {@code
   * member}, which need not be stored yet.
   */
  public Optional<String> findObjection(Identifier identifier, Demographics stated, Member member) {
    var match = DemographicMatch.of(stated, member.getDemographics());
    // The source may know the person by the name of a merged member.
    if (match.isContradiction()
        || Streams.stream(getDirectory().iterateMergeTree(member, snapshot.asOf()))
            .allMatch(known -> hasUnrelatedNames(stated, known.getDemographics()))) {
      return Optional.of(
          "the patient's demographics ("
              + match.describeDifferences()
              + ") contradict the member's");
    }
    return isDistinct(member, List.of(identifier)) ? Optional.of(DISTINCT) : Optional.empty();
  }

  /**
   * Returns why two patients that a source merges or links may be two people. Each has its member's
   * demographics, if it has a member.
   */
  Optional<String> findObjection(
      Identifier firstId, Demographics first, Identifier secondId, Demographics second) {
    var match = DemographicMatch.of(first, second);
    // One mistyped field is the usual reason for a duplicate.
    if (hasUnrelatedNames(first, second)
        || (match.isContradiction()
            && !(match.isSingleError()
                && match.name() == DemographicMatch.Agreement.SAME
                && DemographicMatch.hasEqualNames(first, second)))) {
      return Optional.of(
          "the demographics (%s) of patients '%s' and '%s' contradict each other"
              .formatted(
                  match.describeDifferences(), firstId.getPatientId(), secondId.getPatientId()));
    }
    Member firstMember = findMember(firstId);
    Member secondMember = findMember(secondId);
    boolean isDistinct =
        (firstMember != null && secondMember != null)
            ? areDistinct(firstMember.getMemberId(), secondMember.getMemberId())
            : (firstMember != null && isDistinct(firstMember, List.of(secondId)))
                || (secondMember != null && isDistinct(secondMember, List.of(firstId)));
    return isDistinct ? Optional.of(DISTINCT) : Optional.empty();
  }

  /** Whether a steward has stated that two members, or one and the other's patient, differ. */
  public boolean areDistinct(String firstId, String secondId) {
    Member first = snapshot.getMember(firstId);
    Member second = snapshot.getMember(secondId);
    return isDistinct(first, second.getIdentifiersList())
        || isDistinct(second, first.getIdentifiersList())
        || snapshot
            .catalog()
            .getProbableMatches()
            .areDistinct(readIdentity(first), readIdentity(second), snapshot.asOf());
  }

  /**
   * A nickname or a typing error relates two names, and one such as Jane Doe may stand for anyone.
   */
  private static boolean hasUnrelatedNames(Demographics first, Demographics second) {
    return DemographicMatch.hasUnrelatedNames(first, second)
        && NameAgreement.compareNames(
                PersonName.parse(first.getName()), PersonName.parse(second.getName()))
            == NameAgreement.DIFFERENT
        && Stream.of(first, second)
            .map(Placeholders::removePlaceholders)
            .map(Demographics::getName)
            .noneMatch(name -> name.isEmpty() || Placeholders.isPossibleName(name));
  }

  private boolean isDistinct(Member member, List<Identifier> identifiers) {
    // A distinction names a member that is enrolled.
    if (snapshot.findMember(member.getMemberId()) == null) {
      return false;
    }
    MemberIdentity identity = readIdentity(member);
    return identifiers.stream()
        .anyMatch(id ->
            snapshot.catalog().getProbableMatches().isDistinct(identity, id, snapshot.asOf()));
  }

  private MemberIdentity readIdentity(Member member) {
    return MemberIdentity.of(getDirectory(), member, Map.of(), List.of(), snapshot.asOf());
  }

  private @Nullable Member findMember(Identifier identifier) {
    String memberId = getDirectory().getLinkedMemberId(identifier, snapshot.asOf());
    return memberId == null ? null : snapshot.getMember(memberId);
  }

  private Directory getDirectory() {
    return snapshot.catalog().getDirectory();
  }
}
