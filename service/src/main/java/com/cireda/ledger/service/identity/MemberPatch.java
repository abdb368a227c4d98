package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.LifeDates;
import com.cireda.ledger.engine.patient.Placeholders;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.LedgerException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a request states about a member. An absent, empty or placeholder demographic keeps its
 * stored value.
 *
 * @param complete whether the name, birth date and sex are present, as a new member needs
 * @param alive whether the request removes a recorded death
 * @param confirmed whether the added identifiers are known to be this person's
 * @param removedIdTypes the types of strong identifier that the request removes
 */
public record MemberPatch(
    Member member,
    boolean complete,
    boolean alive,
    boolean confirmed,
    List<String> removedIdTypes) {
  /** Creates a patch that removes no strong identifier. */
  public MemberPatch(Member member, boolean complete, boolean alive, boolean confirmed) {
    this(member, complete, alive, confirmed, List.of());
  }

  /** Returns patches for whole members, in which the absence of a death is a statement. */
  static List<MemberPatch> ofMembers(Collection<Member> members) {
    return members.stream()
        .map(member ->
            new MemberPatch(member, true, !member.getDemographics().hasDeceasedAt(), true))
        .toList();
  }

  /** Refuses impossible dates, unless the member has them already. */
  Demographics mergeDemographics(@Nullable Member existing, long now) {
    Demographics merged = mergeFields(existing);
    Member stored = existing == null ? Member.getDefaultInstance() : existing;
    Optional<String> error = LifeDates.findNewError(stored.getDemographics(), merged, now);
    if (error.isPresent()) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST,
          "member '" + member.getMemberId() + "': " + error.get());
    }
    return merged;
  }

  private Demographics mergeFields(@Nullable Member existing) {
    if (existing == null) {
      if (!complete) {
        throw new LedgerException(
            LedgerException.Code.INVALID_REQUEST,
            "member '"
                + member.getMemberId()
                + "' is not enrolled, so name, birthDate and sex are required");
      }
      return member.getDemographics();
    }
    Demographics.Builder merged =
        existing.getDemographics().toBuilder()
            .mergeFrom(Placeholders.removePlaceholders(member.getDemographics()));
    return (alive ? merged.clearDeceasedAt() : merged).build();
  }
}
