package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.catalog.Directory.MemberVersion;
import com.cireda.ledger.engine.catalog.SourcePatients;
import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.model.DeathStatement;
import com.cireda.ledger.model.DeathStatements;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.identity.legacy.UnversionedDeaths;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Infers from a member's versions what stewards stated about its death, which releases before 0.5.0
 * did not store.
 */
record EarlierDeaths(Snapshot snapshot, String memberId) {
  /**
   * Plans the replayed statements of those of {@code members} that have none. The first is their
   * survivor, whose death they leave as it is.
   */
  static void addStatements(Snapshot snapshot, FamilyDeaths.Store store, List<Member> members) {
    if (members.stream().allMatch(Member::hasDeathStatements)) {
      return;
    }
    Member survivor = snapshot.findMember(members.getFirst().getMemberId());
    if (survivor == null) {
      return;
    }
    Snapshot earlier =
        snapshot.rewindTo(
            Math.min(
                snapshot.asOf(),
                snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_5_WRITES)
                    - 1));
    boolean isDeceased = survivor.getDemographics().hasDeceasedAt();
    var replays = new HashMap<String, Optional<PlannedIdentities>>();
    for (Member member : members) {
      String memberId = member.getMemberId();
      if (!member.hasDeathStatements() && earlier.findMember(memberId) != null) {
        replays
            .computeIfAbsent(
                snapshot.catalog().getDirectory().resolveMerges(memberId, earlier.asOf()),
                id -> DeathReplay.replayHistory(earlier, id))
            .ifPresent(replayed -> copyStatements(replayed, store, member, isDeceased));
      }
    }
    if (!isDeceased || members.getFirst().hasDeathStatements()) {
      return;
    }
    long deceasedAt = survivor.getDemographics().getDeceasedAt();
    var deaths =
        new FamilyDeaths(
            store, survivor.getMemberId(), survivor.getIdentifiersList(), snapshot.asOf());
    if (!deaths.isStated(deceasedAt)) {
      addUnattributedDeath(earlier, store, deceasedAt, members);
    }
    deaths.retainDeath(deceasedAt);
  }

  /** Unless {@code isDeceased}, the stewards' statements of a death become overruled. */
  private static void copyStatements(
      PlannedIdentities replayed, FamilyDeaths.Store store, Member member, boolean isDeceased) {
    Member source = replayed.getMember(member.getMemberId());
    DeathStatements.Builder statements = source.getDeathStatements().toBuilder().clearReporters();
    if (statements.hasStated() && !isDeceased) {
      statements.getStatedBuilder().setOverruled(true);
    }
    store.putMember(member.toBuilder().setDeathStatements(statements).build());
    for (Identifier id : source.getIdentifiersList()) {
      SourcePatient derived = replayed.getPatient(id);
      if (!DeathReports.hasDeathStatement(derived)) {
        continue;
      }
      SourcePatient stored = store.getPatient(id);
      SourcePatient.Builder patient = stored.toBuilder().clearConfirmedDeceasedAt();
      if (derived.hasDeathConfirmation()) {
        patient.setDeathConfirmation(
            derived.getDeathConfirmation().toBuilder()
                .setOverruled(derived.getDeathConfirmation().getOverruled() || !isDeceased));
      }
      if (derived.getDeathStatus() == SourcePatient.DeathStatus.OVERRULED
          && DeathReports.hasEqualDeaths(derived.getCurrent(), stored.getCurrent())) {
        patient.setDeathStatus(SourcePatient.DeathStatus.OVERRULED);
      }
      if (!patient.build().equals(stored)) {
        store.putPatient(patient.build());
      }
    }
  }

  /**
   * A stored death that no statement supports is taken for a steward's, about the last member to
   * have had that date and no other statement, or else about the survivor.
   */
  private static void addUnattributedDeath(
      Snapshot snapshot, FamilyDeaths.Store store, long deceasedAt, List<Member> members) {
    Demographics deceased = Demographics.newBuilder().setDeceasedAt(deceasedAt).build();
    Member.Builder subject =
        members.reversed().stream()
            .map(member -> store.getMember(member.getMemberId()))
            .filter(member -> {
              DeathStatements statements = member.getDeathStatements();
              return (!statements.hasStated()
                      || statements.getStated().getOverruled()
                      || statements.getStated().getDeceasedAt() == deceasedAt)
                  && new MemberHistory(snapshot, member.getMemberId())
                      .streamVersions()
                      .anyMatch(version ->
                          DeathReports.hasEqualDeaths(
                              version.member().getDemographics(), deceased));
            })
            .findFirst()
            .orElseGet(() -> store.getMember(members.getFirst().getMemberId()))
            .toBuilder();
    subject
        .getDeathStatementsBuilder()
        .setStated(
            DeathStatement.newBuilder().setDeceasedAt(deceasedAt).setSystemTime(snapshot.asOf()));
    store.putMember(subject.build());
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
    if (writtenAt
        >= snapshot.catalog().getEnvironments().findStartTime(EngineFeature.VERSIONED_PATIENTS)) {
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
