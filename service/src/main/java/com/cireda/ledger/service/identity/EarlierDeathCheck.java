package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.engine.patient.LifeDates;
import com.cireda.ledger.engine.patient.Placeholders;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.Optional;

/**
 * Finds a death, or its absence, that a release before 0.5.0 stored, and that this release would
 * not have stored undisputed for the same statements.
 *
 * @param snapshot as of the end of that release
 * @param member one that is not merged away
 */
record EarlierDeathCheck(Snapshot snapshot, Member member) {
  /** Returns why the stored value is in doubt. */
  Optional<String> findDoubt() {
    Demographics person = member.getDemographics();
    if (person.hasDeceasedAt()
        && !LifeDates.isPossibleDeath(person.getBirthDate(), person.getDeceasedAt())) {
      // The scan for the losses of releases before 0.4.0 flags theirs.
      long upgradedAt =
          snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_4_WRITES);
      return new MemberHistory(snapshot, member.getMemberId())
                  .findStartTime(
                      version -> DeathReports.hasEqualDeaths(version.getDemographics(), person))
              < upgradedAt
          ? Optional.empty()
          : Optional.of("the death precedes the birth");
    }
    if (Placeholders.hasPossibleDeath(person, Demographics.getDefaultInstance())) {
      return Optional.of("the date of death may be a placeholder");
    }
    return DeathReplay.replayHistory(snapshot, member.getMemberId()).flatMap(this::findDifference);
  }

  private Optional<String> findDifference(PlannedIdentities replayed) {
    Demographics person = member.getDemographics();
    var deaths =
        new FamilyDeaths(
            replayed, member.getMemberId(), member.getIdentifiersList(), snapshot.asOf());
    if (!person.hasDeceasedAt()) {
      return deaths.findDeath().isPresent()
          ? Optional.of(
              "a source or a steward has stated a death that a merge or split did not carry over, or that a steward may have removed for another person")
          : Optional.empty();
    }
    if (!deaths.isStated(person.getDeceasedAt())) {
      return Optional.of(
          "a steward had removed or corrected the death, or a split left it without its statement");
    }
    return FamilyDeaths.listMergeTree(replayed, member.getMemberId()).stream()
            .flatMap(merged -> merged.getDeathDisputesList().stream())
            .anyMatch(dispute -> deaths.isStated(dispute.getDeceasedAt()))
        ? Optional.of(
            "a steward's edit of it, while two members were merged, may have meant the other person")
        : Optional.empty();
  }
}
