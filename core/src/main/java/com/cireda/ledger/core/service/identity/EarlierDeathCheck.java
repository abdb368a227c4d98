package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.model.DeathStatement;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DeathReports;
import com.cireda.ledger.core.patient.LifeDates;
import com.cireda.ledger.core.patient.Placeholders;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;

/**
 * Finds a death, or its absence, that a release before 0.5.0 stored against the statements about a
 * member.
 *
 * @param snapshot as of the end of that release
 * @param member one that is not merged away
 */
record EarlierDeathCheck(Snapshot snapshot, Member member) {
  /** Returns why the stored value is in doubt. */
  Optional<String> findDoubt() {
    Demographics person = member.getDemographics();
    if (!person.hasDeceasedAt()) {
      if (hasUnappliedDeath()) {
        return Optional.of("a steward stated the death of a member that was merged into it");
      }
      return hasMovedOverruledReport() && inferDeaths().reinstateStatements()
          ? Optional.of(
              "a source reports a death, which a steward removed from another member before a split, and may have meant either person")
          : Optional.empty();
    }
    if (!LifeDates.isPossibleDeath(person.getBirthDate(), person.getDeceasedAt())) {
      // The scan for the losses of releases before 0.4.0 flags theirs.
      long upgradedAt = snapshot.catalog().getEnvironments().findEngineStartTime(4);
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
    return inferDeaths().isStated(person.getDeceasedAt())
        ? Optional.empty()
        : Optional.of(
            "a steward had removed or corrected the death, or a split left it without its report");
  }

  private FamilyDeaths inferDeaths() {
    var planned = new PlannedIdentities(snapshot);
    EarlierDeaths.addStewardStatements(
        snapshot,
        planned,
        ImmutableList.copyOf(
            snapshot.catalog().getDirectory().iterateMergeTree(member, snapshot.asOf())),
        earlier ->
            earlier.listRemovals().stream().filter(removal -> !isCancelled(removal)).toList());
    return new FamilyDeaths(
        planned, member.getMemberId(), member.getIdentifiersList(), snapshot.asOf());
  }

  /** A steward who confirmed a removed report made it stand again. */
  private boolean isCancelled(DeathStatement removal) {
    return listPatients().stream()
        .filter(patient ->
            DeathReports.isStanding(patient)
                && patient.getCurrent().getDeceasedAt() == removal.getDeceasedAt())
        .map(patient ->
            snapshot
                .catalog()
                .getDirectory()
                .getSourcePatients()
                .getVersion(patient.getIdentifier(), removal.getSystemTime()))
        .anyMatch(earlier ->
            earlier.getDeathStatus() == SourcePatient.DeathStatus.OVERRULED
                && earlier.getCurrent().getDeceasedAt() == removal.getDeceasedAt());
  }

  /** Returns whether a steward gave a merged member a death that never reached {@link #member}. */
  private boolean hasUnappliedDeath() {
    return Streams.stream(
            snapshot.catalog().getDirectory().iterateMergeTree(member, snapshot.asOf()))
        .filter(merged -> merged.getDemographics().hasDeceasedAt())
        .anyMatch(merged -> {
          var earlier = new EarlierDeaths(snapshot, merged.getMemberId());
          long writeTime = earlier.findWriteTime();
          return writeTime >= new MemberHistory(snapshot, merged.getMemberId()).findMergeTime()
              && writeTime
                  >= new MemberHistory(snapshot, member.getMemberId())
                      .findStartTime(version -> !version.getDemographics().hasDeceasedAt())
              && earlier.findStewardDeath().isPresent();
        });
  }

  /** Returns whether a split has brought a report that was overruled before it. */
  private boolean hasMovedOverruledReport() {
    return listPatients().stream()
        .filter(
            patient -> patient.getCurrent().hasDeceasedAt() && !DeathReports.isStanding(patient))
        .map(SourcePatient::getIdentifier)
        .anyMatch(id -> {
          long linkTime =
              new MemberHistory(snapshot, member.getMemberId()).findLinkTime(List.of(id));
          return Keys.isMember(
                  snapshot.rewindTo(linkTime - 1).getHolder(id.getSourceId(), id.getPatientId()))
              && !MemberHistory.isMovedByMerge(snapshot, id, linkTime);
        });
  }

  private List<SourcePatient> listPatients() {
    return snapshot
        .catalog()
        .getDirectory()
        .getSourcePatients()
        .listStored(member.getIdentifiersList(), snapshot.asOf());
  }
}
