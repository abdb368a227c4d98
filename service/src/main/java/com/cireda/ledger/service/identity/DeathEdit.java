package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.engine.patient.Placeholders;
import com.cireda.ledger.model.DeathDispute;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Plans what an enrolment or a link means for the death of its member, and of that member's
 * survivor.
 *
 * @param disputes receives the items to open, by source id
 */
record DeathEdit(
    Snapshot snapshot,
    PlannedIdentities planned,
    boolean isStewardEdit,
    ListMultimap<String, QuarantineItem> disputes) {
  /** {@code planned} must have the member with the fields of {@code patch}, and {@code added}. */
  void applyPatch(
      MemberPatch patch, @Nullable Member existing, List<Identifier> added, Proposal proposal) {
    String memberId = patch.member().getMemberId();
    Demographics stated = patch.member().getDemographics();
    if (existing != null && !existing.getMergedInto().isEmpty()) {
      // A roster may repeat the death that the member had when it was merged.
      if (isStewardEdit
          && (patch.alive()
              || (stated.hasDeceasedAt()
                  && !DeathReports.hasEqualDeaths(stated, existing.getDemographics())))) {
        editMergedMember(patch, proposal);
      }
    } else if (FamilyDeaths.hasDeathHistory(planned.getMember(memberId))
        || (existing != null && FamilyDeaths.hasDeathHistory(existing))
        || added.stream().map(planned::getPatient).anyMatch(DeathReports::hasDeathStatement)) {
      FamilyDeaths deaths = FamilyDeaths.of(snapshot, planned, memberId);
      recordStatement(patch, deaths);
      deaths.updateMember();
    }
    if (isStewardEdit && patch.confirmed() && stated.hasDeceasedAt()) {
      // A dispute without an item has no other resolution.
      Member member = planned.getMember(memberId);
      planned.putMember(
          member.toBuilder()
              .clearDeathDisputes()
              .addAllDeathDisputes(
                  Iterables.filter(member.getDeathDisputesList(), DeathDispute::hasPatient))
              .build());
    }
    if (isStewardEdit
        && !patch.confirmed()
        && Placeholders.hasPossibleDeath(
            stated,
            Objects.requireNonNullElse(existing, Member.getDefaultInstance()).getDemographics())) {
      DeathDisputes.addDispute(
          snapshot,
          planned,
          snapshot.catalog().getDirectory().resolveMerges(memberId, snapshot.asOf()),
          "placeholder " + stated.getDeceasedAt(),
          "the date of death of member '%s' may be a placeholder; correct it with POST /v1/members if needed, and then resolve this item"
              .formatted(memberId),
          disputes);
    }
  }

  /**
   * The statement is about the merged member and the identifiers that it brought, so that it
   * follows them through a split.
   */
  private void editMergedMember(MemberPatch patch, Proposal proposal) {
    String memberId = patch.member().getMemberId();
    String survivorId = snapshot.catalog().getDirectory().resolveMerges(memberId, snapshot.asOf());
    proposal.claimExclusive(ClaimKeys.hashMember(survivorId));
    FamilyDeaths survivorDeaths = FamilyDeaths.of(snapshot, planned, survivorId);
    List<Identifier> brought = new MemberHistory(snapshot, memberId).listBroughtIdentifiers();
    var deaths = new FamilyDeaths(planned, memberId, brought, snapshot.asOf());
    recordStatement(patch, deaths);
    deaths.updateMember();
    survivorDeaths.updateMember();
    if (patch.alive()) {
      survivorDeaths
          .findDeath()
          .ifPresent(deceasedAt ->
              DeathDisputes.addDispute(
                  snapshot,
                  planned,
                  survivorId,
                  memberId + ' ' + deceasedAt,
                  "member '%1$s' is stated to be alive, but is merged into '%2$s', whose death is recorded from elsewhere; send alive for '%2$s', or split them, and then resolve this item"
                      .formatted(memberId, survivorId),
                  disputes));
    }
  }

  private void recordStatement(MemberPatch patch, FamilyDeaths deaths) {
    if (isStewardEdit && patch.member().getDemographics().hasDeceasedAt()) {
      deaths.recordDeath(patch.member().getDemographics().getDeceasedAt());
    } else if (isStewardEdit && patch.alive()) {
      deaths.removeDeath();
    }
  }
}
