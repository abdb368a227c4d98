package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.model.DeathStatements;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.SourcePatient.DeathStatus;
import com.cireda.ledger.service.identity.RelatedVersions.MemberChange;
import com.cireda.ledger.service.identity.RelatedVersions.PatientChange;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ArrayListMultimap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Applies the present rules to the reports, edits, merges and splits that the versions of a release
 * before 0.5.0 show. The result has the statements and disputes that this release would have
 * stored.
 */
final class DeathReplay {
  private final Snapshot snapshot;
  private final RelatedVersions versions;
  private final PlannedIdentities replayed;

  private DeathReplay(Snapshot snapshot, RelatedVersions versions) {
    this.snapshot = snapshot;
    this.versions = versions;
    replayed = new PlannedIdentities(snapshot);
  }

  /**
   * Returns the member and its related ones as of {@code snapshot}, each with {@code
   * death_statements}, or empty if none has ever had a death.
   */
  static Optional<PlannedIdentities> replayHistory(Snapshot snapshot, String memberId) {
    var versions = new RelatedVersions(snapshot, memberId);
    if (!versions.hasDeath()) {
      return Optional.empty();
    }
    var replay = new DeathReplay(snapshot, versions);
    versions.listInitialPatients().forEach(replay.replayed::putPatient);
    for (long time : versions.listTimes()) {
      replay.replayEntry(time, versions.listMemberChanges(time), versions.listPatientChanges(time));
    }
    return Optional.of(replay.replayed);
  }

  private void replayEntry(long time, List<MemberChange> members, List<PatientChange> patients) {
    Optional<IdentityChange.Builder> split = findSplit(members);
    if (split.isPresent()) {
      replaySplit(time, split.get(), members);
      return;
    }
    members.forEach(this::copyMember);
    patients.forEach(change -> copyReport(time, change));
    var survivorIds = new LinkedHashSet<String>();
    members.forEach(change ->
        survivorIds.add(getDirectory().resolveMerges(change.after().getMemberId(), time)));
    patients.forEach(change -> findHolder(time, change).ifPresent(survivorIds::add));
    survivorIds.forEach(id -> getDeaths(time, id).updateMember());
    if (members.stream().noneMatch(MemberChange::isIdentityChange)) {
      patients.forEach(
          change -> findHolder(time, change).ifPresent(id -> replayDecision(time, id, change)));
      members.forEach(change -> replayEdit(time, change));
    }
  }

  /** Keeps the member's replayed death. */
  private void copyMember(MemberChange change) {
    Member known =
        change.before() == null
            ? Member.newBuilder().setDeathStatements(DeathStatements.getDefaultInstance()).build()
            : replayed.getMember(change.after().getMemberId());
    Member.Builder member =
        change.after().toBuilder()
            .setDeathStatements(known.getDeathStatements())
            .clearDeathDisputes()
            .addAllDeathDisputes(known.getDeathDisputesList());
    SplitDemographics.copyDeath(
        known.getDemographics(), member.getDemographicsBuilder().clearDeceasedAt());
    replayed.putMember(member.build());
  }

  private void copyReport(long time, PatientChange change) {
    if (change.isNewReport()) {
      SourcePatient.Builder patient = replayed.getPatient(change.getIdentifier()).toBuilder();
      if (!patient.getCurrent().hasDeceasedAt()) {
        patient.setDeathReportedAt(time);
      }
      replayed.putPatient(
          patient
              .setCurrent(change.after().getCurrent())
              .setDeathStatus(change.after().getDeathStatus())
              .build());
    }
  }

  /** Replays what a steward has decided about a report of the member's patient. */
  private void replayDecision(long time, String memberId, PatientChange change) {
    SourcePatient before = change.before();
    SourcePatient after = change.after();
    if (after.hasConfirmedDeceasedAt()
        && (!before.hasConfirmedDeceasedAt()
            || before.getConfirmedDeceasedAt() != after.getConfirmedDeceasedAt())) {
      applyEdit(time, memberId, OptionalLong.of(after.getConfirmedDeceasedAt()));
    } else if (change.isNewReport() || !after.getCurrent().hasDeceasedAt()) {
      return;
    } else if (DeathReports.isStanding(before) && !DeathReports.isStanding(after)) {
      applyEdit(time, memberId, OptionalLong.empty());
    } else if (!DeathReports.isStanding(before) && DeathReports.isEffective(after)) {
      // A steward's own date made an overruled report redundant instead.
      replayed.putPatient(
          replayed.getPatient(change.getIdentifier()).toBuilder()
              .setDeathStatus(DeathStatus.EFFECTIVE)
              .build());
      FamilyDeaths deaths = getDeaths(time, memberId);
      deaths.cancelRemoval(after.getCurrent().getDeceasedAt());
      deaths.updateMember();
    }
  }

  /** After a source's reversal, the removal finds no statement unless a steward confirmed that. */
  private void replayEdit(long time, MemberChange change) {
    String memberId = change.after().getMemberId();
    Demographics after = change.after().getDemographics();
    Demographics before =
        change.before() == null
            ? Demographics.getDefaultInstance()
            : change.before().getDemographics();
    // Before 0.3.0, a source's link or merge enrolled an unknown id with the other member's death.
    if (DeathReports.hasEqualDeaths(before, after)
        || (isUnversioned(time)
            && change.before() == null
            && versions.hasDeathBefore(time, after))) {
      return;
    }
    OptionalLong stated = new EarlierDeaths(snapshot.rewindTo(time), memberId).findStewardDeath();
    if (stated.isPresent() || !after.hasDeceasedAt()) {
      applyEdit(time, memberId, stated);
    } else if (isUnversioned(time)) {
      // A source could redate only its own report.
      clearStatedDeath(time, memberId);
    }
  }

  /**
   * Releases before 0.3.0 stored only a patient's last report, so its earlier ones read as a
   * steward's statements.
   */
  private boolean isUnversioned(long time) {
    return time
        < snapshot.catalog().getEnvironments().findStartTime(EngineFeature.VERSIONED_PATIENTS);
  }

  private void clearStatedDeath(long time, String memberId) {
    Member.Builder member = replayed.getMember(memberId).toBuilder();
    member.getDeathStatementsBuilder().clearStated();
    replayed.putMember(member.build());
    getDeaths(time, memberId).updateMember();
  }

  /** An empty {@code deceasedAt} states that the member is alive. */
  private void applyEdit(long time, String memberId, OptionalLong deceasedAt) {
    Member.Builder stated = Member.newBuilder().setMemberId(memberId);
    deceasedAt.ifPresent(date -> stated.getDemographicsBuilder().setDeceasedAt(date));
    new DeathEdit(snapshot.rewindTo(time - 1), replayed, true, ArrayListMultimap.create())
        .applyPatch(
            new MemberPatch(stated.build(), false, deceasedAt.isEmpty(), true),
            replayed.getMember(memberId),
            List.of(),
            new Proposal());
  }

  private static Optional<IdentityChange.Builder> findSplit(List<MemberChange> members) {
    List<MemberChange> sides =
        members.stream().filter(change -> change.after().getMergedInto().isEmpty()).toList();
    return sides.stream()
        .filter(MemberChange::isDivision)
        .findFirst()
        .flatMap(from ->
            sides.stream()
                .filter(into -> !into.equals(from))
                .findFirst()
                .map(into ->
                    IdentityChange.newBuilder()
                        .setFromMemberId(from.after().getMemberId())
                        .setIntoMemberId(into.after().getMemberId())
                        .addAllIdentifiers(from.listLostIdentifiers())));
  }

  private void replaySplit(long time, IdentityChange.Builder split, List<MemberChange> members) {
    Snapshot before = snapshot.rewindTo(time - 1);
    Member target = snapshot.rewindTo(time).getMember(split.getIntoMemberId());
    String originId = target.getOriginMemberId();
    Member origin = originId.equals(split.getFromMemberId()) ? null : before.findMember(originId);
    members.forEach(this::copyMember);
    // The request may have stated a death. Releases before 0.3.0 copied it instead.
    if (before.findMember(target.getMemberId()) == null
        && originId.isEmpty()
        && target.getDemographics().hasDeceasedAt()
        && !getDeaths(time, target.getMemberId())
            .hasStatement(target.getDemographics().getDeceasedAt())
        && !(isUnversioned(time)
            && DeathReports.hasEqualDeaths(
                target.getDemographics(),
                before.getMember(split.getFromMemberId()).getDemographics()))) {
      split.setDemographics(target.getDemographics());
    }
    new SplitDeaths(before, split.setChangeId(Long.toString(time)).build(), replayed)
        .divideDeaths(origin, ArrayListMultimap.create());
    // The death may be a moved patient's report, which its source has reversed since.
    String keptId = split.getFromMemberId();
    if (isUnversioned(time)
        && split.getIdentifiersList().stream()
            .map(replayed::getPatient)
            .anyMatch(SourcePatient::hasIdentifier)
        && getDeaths(time, keptId)
            .isOnlyStatedSince(
                new MemberHistory(before, keptId).findLinkTime(split.getIdentifiersList()) - 1)) {
      clearStatedDeath(time, keptId);
    }
  }

  private Optional<String> findHolder(long time, PatientChange change) {
    Identifier id = change.getIdentifier();
    return Optional.ofNullable(getDirectory().getLinkedMemberId(id, time));
  }

  private FamilyDeaths getDeaths(long time, String memberId) {
    return new FamilyDeaths(
        replayed, memberId, replayed.getMember(memberId).getIdentifiersList(), time - 1);
  }

  private Directory getDirectory() {
    return snapshot.catalog().getDirectory();
  }
}
