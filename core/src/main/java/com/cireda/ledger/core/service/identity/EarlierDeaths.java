package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory;
import com.cireda.ledger.core.catalog.Directory.MemberVersion;
import com.cireda.ledger.core.catalog.SourcePatients;
import com.cireda.ledger.core.model.DeathStatement;
import com.cireda.ledger.core.model.DeathStatements;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DeathReports;
import com.cireda.ledger.core.patient.LifeDates;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.legacy.UnversionedDeaths;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Infers from a member's versions what stewards stated about its death, which releases before 0.5.0
 * did not store.
 */
record EarlierDeaths(Snapshot snapshot, String memberId) {
  /**
   * Plans the statements of those of {@code members} that have none. The first is their survivor,
   * whose death they leave as it is.
   */
  static void addStatements(Snapshot snapshot, FamilyDeaths.Store store, List<Member> members) {
    Member survivor = snapshot.findMember(members.getFirst().getMemberId());
    addStewardStatements(snapshot, store, members, EarlierDeaths::listEffectiveRemovals);
    if (survivor == null
        || !survivor.getDemographics().hasDeceasedAt()
        || members.getFirst().hasDeathStatements()) {
      return;
    }
    long deceasedAt = survivor.getDemographics().getDeceasedAt();
    var deaths =
        new FamilyDeaths(
            store, survivor.getMemberId(), survivor.getIdentifiersList(), snapshot.asOf());
    if (!deaths.isStated(deceasedAt)) {
      addUnattributedDeath(snapshot, store, deceasedAt, members);
    }
    deaths.retainDeath(deceasedAt);
  }

  /**
   * As {@link #addStatements}, with only what the versions show, and the removals of {@code
   * listRemovals}.
   */
  static void addStewardStatements(
      Snapshot snapshot,
      FamilyDeaths.Store store,
      List<Member> members,
      Function<EarlierDeaths, List<DeathStatement>> listRemovals) {
    Member survivor = snapshot.findMember(members.getFirst().getMemberId());
    var deceasedIds = new HashSet<String>();
    for (Member member : members) {
      var earlier = new EarlierDeaths(snapshot, member.getMemberId());
      Member stored = snapshot.findMember(member.getMemberId());
      if (stored == null || member.hasDeathStatements()) {
        deceasedIds.add(member.getMemberId());
        continue;
      }
      boolean isStanding =
          stored.equals(survivor)
              || stored.getMergedInto().isEmpty()
              || (deceasedIds.contains(stored.getMergedInto())
                  && earlier.isParentDeceasedThroughout());
      if (isStanding) {
        deceasedIds.add(member.getMemberId());
      }
      var statements = DeathStatements.newBuilder().addAllRemoved(listRemovals.apply(earlier));
      earlier
          .findStewardDeath()
          .ifPresent(date ->
              statements
                  .getStatedBuilder()
                  .setDeceasedAt(date)
                  .setSystemTime(earlier.findWriteTime())
                  .setOverruled(!isStanding));
      if (stored.getDemographics().hasDeceasedAt() || statements.getRemovedCount() > 0) {
        store.putMember(member.toBuilder().setDeathStatements(statements).build());
      }
    }
  }

  /**
   * An earlier split can have left a death without its report. It is taken for a steward's, about
   * the last member to have had that date, unless a steward has given that one another.
   */
  private static void addUnattributedDeath(
      Snapshot snapshot, FamilyDeaths.Store store, long deceasedAt, List<Member> members) {
    Demographics deceased = Demographics.newBuilder().setDeceasedAt(deceasedAt).build();
    EarlierDeaths earlier =
        members.reversed().stream()
            .map(member -> new EarlierDeaths(snapshot, member.getMemberId()))
            .filter(member ->
                member
                    .streamVersions()
                    .anyMatch(version ->
                        DeathReports.hasEqualDeaths(version.member().getDemographics(), deceased)))
            .findFirst()
            .orElseThrow();
    Member.Builder subject = store.getMember(earlier.memberId).toBuilder();
    if (!subject.getDeathStatements().hasStated()
        || subject.getDeathStatements().getStated().getOverruled()) {
      subject
          .getDeathStatementsBuilder()
          .setStated(
              DeathStatement.newBuilder()
                  .setDeceasedAt(deceasedAt)
                  .setSystemTime(earlier.findWriteTime()));
      store.putMember(subject.build());
    }
  }

  /** Omits the removed deaths that the member or its survivor has now. */
  private List<DeathStatement> listEffectiveRemovals() {
    Demographics own = snapshot.getMember(memberId).getDemographics();
    Demographics survivor =
        snapshot
            .getMember(getDirectory().resolveMerges(memberId, snapshot.asOf()))
            .getDemographics();
    return listRemovals().stream()
        .filter(removal ->
            !(survivor.hasDeceasedAt()
                    && LifeDates.isSameDeath(removal.getDeceasedAt(), survivor.getDeceasedAt()))
                && !(own.hasDeceasedAt() && own.getDeceasedAt() == removal.getDeceasedAt()))
        .toList();
  }

  /** Lists the deaths that left the member without a merge, a split or a recorded reversal. */
  List<DeathStatement> listRemovals() {
    List<MemberVersion> versions = streamVersions().toList();
    var removals = new ArrayList<DeathStatement>();
    for (int index = versions.size() - 2; index >= 0; index--) {
      Member before = versions.get(index + 1).member();
      Member after = versions.get(index).member();
      long time = versions.get(index).systemTime();
      if (!before.getDemographics().hasDeceasedAt()
          || DeathReports.hasEqualDeaths(before.getDemographics(), after.getDemographics())
          || before.getIdentityVersion() != after.getIdentityVersion()) {
        continue;
      }
      if (after.getDemographics().hasDeceasedAt()) {
        findCorrection(time).ifPresent(removals::add);
        continue;
      }
      List<SourcePatient> patients =
          getDirectory().getSourcePatients().listStored(before.getIdentifiersList(), time);
      if (patients.stream()
          .noneMatch(patient ->
              patient.getChangedAt() == time
                  && !patient.getCurrent().hasDeceasedAt()
                  && getDirectory()
                      .getSourcePatients()
                      .getVersion(patient.getIdentifier(), time - 1)
                      .getCurrent()
                      .hasDeceasedAt())) {
        Streams.concat(
                LongStream.of(before.getDemographics().getDeceasedAt()),
                patients.stream()
                    .map(SourcePatient::getCurrent)
                    .filter(Demographics::hasDeceasedAt)
                    .mapToLong(Demographics::getDeceasedAt),
                new EarlierDeaths(snapshot.rewindTo(time - 1), memberId)
                    .streamMergeTree()
                    .flatMapToLong(merged -> merged.findStewardDeath().stream()))
            .mapToObj(
                date -> DeathStatement.newBuilder().setDeceasedAt(date).setSystemTime(time).build())
            .distinct()
            .forEach(removals::add);
      }
    }
    return removals;
  }

  /** Returns the steward's date that a steward replaced by another at {@code time}, if any. */
  private Optional<DeathStatement> findCorrection(long time) {
    OptionalLong replaced =
        new EarlierDeaths(snapshot.rewindTo(time - 1), memberId).findStewardDeath();
    return replaced.isPresent()
            && new EarlierDeaths(snapshot.rewindTo(time), memberId).findStewardDeath().isPresent()
        ? Optional.of(
            DeathStatement.newBuilder()
                .setDeceasedAt(replaced.getAsLong())
                // The statement that replaced it has this time too, and may be of the same day.
                .setSystemTime(time - 1)
                .build())
        : Optional.empty();
  }

  /** Returns the last system time before the member got its present death. */
  long findWriteTime() {
    Demographics current = snapshot.getMember(memberId).getDemographics();
    return new MemberHistory(snapshot, memberId)
            .findStartTime(member -> DeathReports.hasEqualDeaths(member.getDemographics(), current))
        - 1;
  }

  /** Returns whether the member that this one is merged into has had a death ever since. */
  boolean isParentDeceasedThroughout() {
    String parentId = snapshot.getMember(memberId).getMergedInto();
    long joinTime =
        new MemberHistory(snapshot, memberId)
            .findStartTime(member -> member.getMergedInto().equals(parentId));
    return new EarlierDeaths(snapshot, parentId)
        .streamVersions()
        .takeWhile(version -> version.systemTime() >= joinTime)
        .allMatch(version -> version.member().getDemographics().hasDeceasedAt());
  }

  /** Returns the member's death, unless a source, a merge or a split gave it that. */
  OptionalLong findStewardDeath() {
    Demographics current = snapshot.getMember(memberId).getDemographics();
    if (!current.hasDeceasedAt()) {
      return OptionalLong.empty();
    }
    long writtenAt =
        new MemberHistory(snapshot, memberId)
            .findStartTime(
                member -> DeathReports.hasEqualDeaths(member.getDemographics(), current));
    Member written = snapshot.rewindTo(writtenAt).getMember(memberId);
    Snapshot before = snapshot.rewindTo(writtenAt - 1);
    Member previous = before.findMember(memberId);
    OptionalLong death = OptionalLong.of(current.getDeceasedAt());
    if (previous == null && !written.getOriginMemberId().isEmpty()) {
      var origin = new EarlierDeaths(before, written.getOriginMemberId());
      return origin.findStewardDeath().equals(death) ? death : OptionalLong.empty();
    }
    boolean isStewardDeath =
        (previous == null || previous.getIdentityVersion() == written.getIdentityVersion())
            && !isReportedDeath(written, previous, writtenAt);
    return isStewardDeath ? death : OptionalLong.empty();
  }

  private boolean isReportedDeath(Member written, @Nullable Member previous, long writtenAt) {
    SourcePatients patients = getDirectory().getSourcePatients();
    Predicate<SourcePatient> statesDeath =
        patient -> DeathReports.hasEqualDeaths(patient.getCurrent(), written.getDemographics());
    if (writtenAt >= snapshot.catalog().getEnvironments().findEngineStartTime(3)) {
      List<SourcePatient> linked = patients.listStored(written.getIdentifiersList(), writtenAt);
      List<SourcePatient> changed =
          linked.stream().filter(patient -> patient.getChangedAt() == writtenAt).toList();
      boolean isEnrolment =
          previous == null || previous.getIdentifiersCount() < written.getIdentifiersCount();
      boolean isReversal =
          !isEnrolment
              && changed.stream()
                  .anyMatch(patient ->
                      !patient.getCurrent().hasDeceasedAt()
                          && patients
                              .getVersion(patient.getIdentifier(), writtenAt - 1)
                              .getCurrent()
                              .hasDeceasedAt());
      // A steward's edit makes every report redundant, also one of the same date.
      return isReversal
          || ((isEnrolment || !changed.isEmpty())
              && linked.stream().anyMatch(statesDeath.and(DeathReports::isEffective)));
    }
    return UnversionedDeaths.isReported(
        patients.listStored(written.getIdentifiersList(), snapshot.asOf()),
        written.getDemographics(),
        writtenAt);
  }

  boolean hasRemovedDeath() {
    return streamMergeTree()
        .anyMatch(history ->
            history
                .streamVersions()
                .map(version -> version.member().getDemographics())
                .dropWhile(Demographics::hasDeceasedAt)
                .anyMatch(Demographics::hasDeceasedAt));
  }

  /** Returns whether a steward recorded this death, for the member or one merged into it. */
  boolean hasStewardWrite(long deceasedAt) {
    return streamMergeTree()
        .anyMatch(earlier -> earlier.findStewardDeath().equals(OptionalLong.of(deceasedAt)));
  }

  private Stream<EarlierDeaths> streamMergeTree() {
    return Streams.stream(
            getDirectory().iterateMergeTree(snapshot.getMember(memberId), snapshot.asOf()))
        .map(member -> new EarlierDeaths(snapshot, member.getMemberId()));
  }

  private Stream<MemberVersion> streamVersions() {
    return getDirectory().streamVersions(memberId, snapshot.asOf());
  }

  private Directory getDirectory() {
    return snapshot.catalog().getDirectory();
  }
}
