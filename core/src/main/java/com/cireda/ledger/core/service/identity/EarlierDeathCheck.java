package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory;
import com.cireda.ledger.core.model.DeathStatement;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.IdentityChange;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DeathReports;
import com.cireda.ledger.core.patient.LifeDates;
import com.cireda.ledger.core.patient.Placeholders;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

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
      return getHistory(member)
                  .findStartTime(
                      version -> DeathReports.hasEqualDeaths(version.getDemographics(), person))
              < upgradedAt
          ? Optional.empty()
          : Optional.of("the death precedes the birth");
    }
    if (Placeholders.hasPossibleDeath(person, Demographics.getDefaultInstance())) {
      return Optional.of("the date of death may be a placeholder");
    }
    if (restsOnSplit()) {
      return Optional.of(
          "a split copied the death from a member that stayed with the other person, or reinstated it after a steward had removed it");
    }
    if (hasUnappliedDeath()) {
      return Optional.of("a steward stated another date for a member that was merged into it");
    }
    return inferDeaths().isStated(person.getDeceasedAt())
        ? Optional.empty()
        : Optional.of(
            "a steward had removed or corrected the death, or a split left it without its report");
  }

  /**
   * Returns a doubt if the death rests only on a statement that may have meant the deceased person
   * whom {@code split} then took from {@link #member}.
   */
  Optional<String> findDoubt(IdentityChange split) {
    long splitTime = split.getSystemTime();
    boolean isInDoubt =
        member.getDemographics().hasDeceasedAt()
            && snapshot
                .rewindTo(splitTime)
                .getMember(split.getIntoMemberId())
                .getDemographics()
                .hasDeceasedAt()
            && new EarlierDeaths(snapshot, member.getMemberId()).findWriteTime() < splitTime - 1
            && inferDeaths()
                .isOnlyStatedSince(
                    new MemberHistory(snapshot.rewindTo(splitTime - 1), member.getMemberId())
                        .findLinkTime(split.getIdentifiersList()));
    return isInDoubt
        ? Optional.of(
            "a steward stated that while it had the records of '%s', who is deceased"
                .formatted(split.getIntoMemberId()))
        : Optional.empty();
  }

  private FamilyDeaths inferDeaths() {
    var planned = new PlannedIdentities(snapshot);
    EarlierDeaths.addStewardStatements(
        snapshot,
        planned,
        streamMergeTree().toList(),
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
                && patient.getCurrent().getDeceasedAt() == removal.getDeceasedAt()
                && isReportedThroughout(patient, removal))
        .map(patient ->
            getDirectory()
                .getSourcePatients()
                .getVersion(patient.getIdentifier(), removal.getSystemTime()))
        .anyMatch(earlier ->
            earlier.getDeathStatus() == SourcePatient.DeathStatus.OVERRULED
                && earlier.getCurrent().getDeceasedAt() == removal.getDeceasedAt());
  }

  /** A report that its source reversed or redated, and then repeated, stood without a steward. */
  private boolean isReportedThroughout(SourcePatient patient, DeathStatement removal) {
    return streamVersions(patient)
        .takeWhile(version -> version.getChangedAt() > removal.getSystemTime())
        .allMatch(
            version -> DeathReports.hasEqualDeaths(version.getCurrent(), patient.getCurrent()));
  }

  /** Returns whether a steward gave a merged member a death that never reached {@link #member}. */
  private boolean hasUnappliedDeath() {
    return streamMergeTree()
        .filter(merged ->
            merged.getDemographics().hasDeceasedAt()
                && !DeathReports.hasEqualDeaths(merged.getDemographics(), member.getDemographics()))
        .anyMatch(merged -> {
          var earlier = new EarlierDeaths(snapshot, merged.getMemberId());
          long writeTime = earlier.findWriteTime();
          return writeTime >= getHistory(merged).findMergeTime()
              && !isSuperseded(merged, writeTime)
              && earlier.findStewardDeath().isPresent();
        });
  }

  /**
   * Returns whether the death of a member that {@code merged} was merged into has changed since
   * {@code writeTime}, or whether a later merge brought a survivor with its own date.
   */
  private boolean isSuperseded(Member merged, long writeTime) {
    long startTime = writeTime;
    for (Member child = merged; !child.getMergedInto().isEmpty(); ) {
      Member parent = snapshot.getMember(child.getMergedInto());
      startTime = Math.max(startTime, getHistory(child).findMergeTime());
      if (new EarlierDeaths(snapshot, parent.getMemberId()).findWriteTime() >= startTime) {
        return true;
      }
      child = parent;
    }
    return startTime > writeTime && member.getDemographics().hasDeceasedAt();
  }

  /**
   * Returns whether each statement of the death is a split's copy, or one that a split reinstated
   * after a steward had removed it.
   */
  private boolean restsOnSplit() {
    Demographics person = member.getDemographics();
    OptionalLong death = OptionalLong.of(person.getDeceasedAt());
    List<SourcePatient> patients = listPatients();
    List<SourcePatient> reports = patients.stream().filter(DeathReports::isStanding).toList();
    List<Member> subjects =
        streamMergeTree()
            .filter(subject ->
                new EarlierDeaths(snapshot, subject.getMemberId()).findStewardDeath().equals(death))
            .toList();
    return !(subjects.isEmpty() && reports.isEmpty())
        && subjects.stream().allMatch(subject -> hasOriginsDeath(subject) || isReinstated(subject))
        && reports.stream().allMatch(this::isReinstated)
        && DeathReports.streamConfirmed(patients).findAny().isEmpty();
  }

  /**
   * Returns whether {@code report} was overruled, and last became standing by a split, or by a
   * steward's statement about a member that its patient has left since.
   */
  private boolean isReinstated(SourcePatient report) {
    Identifier id = report.getIdentifier();
    return streamVersions(report)
        .takeWhile(version ->
            DeathReports.isStanding(version)
                && DeathReports.hasEqualDeaths(version.getCurrent(), report.getCurrent()))
        .filter(version -> {
          SourcePatient previous = findPrevious(version);
          return previous.getDeathStatus() == SourcePatient.DeathStatus.OVERRULED
              && DeathReports.hasEqualDeaths(previous.getCurrent(), report.getCurrent());
        })
        .mapToLong(SourcePatient::getChangedAt)
        .anyMatch(time -> {
          String formerId = getDirectory().getLinkedMemberId(id, time - 1);
          return formerId == null
              || !formerId.equals(getDirectory().getLinkedMemberId(id, time))
              || !getDirectory()
                  .resolveMerges(formerId, snapshot.asOf())
                  .equals(member.getMemberId());
        });
  }

  /** Returns whether {@code subject} brought its death into a merge, in which it was removed. */
  private boolean isReinstated(Member subject) {
    String id = subject.getMemberId();
    long writeTime = new EarlierDeaths(snapshot, id).findWriteTime();
    return getHistory(subject)
        .streamVersions()
        .map(version -> snapshot.rewindTo(version.systemTime() - 1))
        .takeWhile(before -> before.asOf() > writeTime)
        .anyMatch(before -> {
          String survivorId = getDirectory().resolveMerges(id, before.asOf());
          return !survivorId.equals(id)
              && !survivorId.equals(getDirectory().resolveMerges(id, before.asOf() + 1))
              && Stream.iterate(
                      id,
                      childId -> !childId.equals(survivorId),
                      childId -> before.getMember(childId).getMergedInto())
                  .anyMatch(
                      childId -> !new EarlierDeaths(before, childId).isParentDeceasedThroughout())
              && new MemberHistory(before, id).findMergeTime() > writeTime;
        });
  }

  /** Newest first. Releases before 0.3.0 stored no versions. */
  private Stream<SourcePatient> streamVersions(SourcePatient patient) {
    return Stream.iterate(patient, version -> version.getChangedAt() != 0, this::findPrevious);
  }

  private SourcePatient findPrevious(SourcePatient version) {
    return getDirectory()
        .getSourcePatients()
        .getVersion(version.getIdentifier(), version.getChangedAt() - 1);
  }

  private Directory getDirectory() {
    return snapshot.catalog().getDirectory();
  }

  private boolean hasOriginsDeath(Member target) {
    return !target.getOriginMemberId().isEmpty()
        && new EarlierDeaths(snapshot, target.getMemberId()).findWriteTime()
            < getHistory(target).findCreationTime();
  }

  private Stream<Member> streamMergeTree() {
    return Streams.stream(getDirectory().iterateMergeTree(member, snapshot.asOf()));
  }

  private MemberHistory getHistory(Member subject) {
    return new MemberHistory(snapshot, subject.getMemberId());
  }

  /** Returns whether a split has brought a report that was overruled before it. */
  private boolean hasMovedOverruledReport() {
    return listPatients().stream()
        .filter(
            patient -> patient.getCurrent().hasDeceasedAt() && !DeathReports.isStanding(patient))
        .map(SourcePatient::getIdentifier)
        .anyMatch(id -> {
          long linkTime = getHistory(member).findLinkTime(List.of(id));
          return Keys.isMember(
                  snapshot.rewindTo(linkTime - 1).getHolder(id.getSourceId(), id.getPatientId()))
              && !MemberHistory.isMovedByMerge(snapshot, id, linkTime);
        });
  }

  private List<SourcePatient> listPatients() {
    return getDirectory()
        .getSourcePatients()
        .listStored(member.getIdentifiersList(), snapshot.asOf());
  }
}
