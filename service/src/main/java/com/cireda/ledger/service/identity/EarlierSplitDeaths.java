package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.engine.patient.LifeDates;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.identity.Separations.Placement;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Infers the death of a split's target or a merge's survivor as engine versions before 5 did. A
 * preview as of then keeps that answer.
 */
final class EarlierSplitDeaths {
  private final Snapshot snapshot;
  private final IdentityChange change;
  private final Member from;
  private final List<Placement> placements;
  private final @Nullable Member origin;

  EarlierSplitDeaths(
      Snapshot snapshot,
      IdentityChange change,
      List<Placement> placements,
      @Nullable Member origin) {
    this.snapshot = snapshot;
    this.change = change;
    this.placements = placements;
    this.origin = origin;
    from = snapshot.getMember(change.getFromMemberId());
  }

  /** Returns the survivor's demographics. */
  static Demographics mergeDeath(Snapshot snapshot, IdentityChange merge) {
    Demographics own = snapshot.getMember(merge.getIntoMemberId()).getDemographics();
    Demographics.Builder survivor = own.toBuilder();
    SplitDemographics.copyDeath(
        snapshot.getMember(merge.getFromMemberId()).getDemographics(), survivor);
    return own.hasDeceasedAt() || LifeDates.findNewError(own, survivor, snapshot.asOf()).isPresent()
        ? own
        : survivor.build();
  }

  /** Replaces the death in {@code planned}, the target's demographics. */
  Demographics addDeath(Demographics planned) {
    Member existing = snapshot.findMember(change.getIntoMemberId());
    Member base = origin != null ? origin : existing != null ? existing : from;
    List<SourcePatient> moved = listStored(change.getIdentifiersList());
    var patients = new ArrayList<>(moved);
    if (existing != null) {
      patients.addAll(listStored(existing.getIdentifiersList()));
    }
    Demographics.Builder target = planned.toBuilder().clearDeceasedAt();
    if (existing == null && change.hasDemographics()) {
      if (change.getDemographics().hasDeceasedAt()) {
        return change.getDemographics();
      }
    } else if (origin == null ? existing != null : retainsDeath(origin)) {
      SplitDemographics.copyDeath(base.getDemographics(), target);
    }
    boolean hadDeath =
        from.getDemographics().hasDeceasedAt()
            || (origin != null && origin.getDemographics().hasDeceasedAt());
    applyReports(
        target,
        moved.stream()
            .filter(patient -> isRecentReport(patient) || (hadDeath && isValidReport(patient))),
        origin == null ? Demographics.getDefaultInstance() : origin.getDemographics());
    if (hadDeath && !target.hasDeceasedAt()) {
      streamStewardDeaths().min().ifPresent(target::setDeceasedAt);
    }
    selectReportedDate(
        target, base, new DeathHistory(snapshot, new Lineage(snapshot, base), patients));
    applyConfirmedDeath(target, base, patients, streamStewardDeaths());
    return target.build();
  }

  private boolean retainsDeath(Member merged) {
    Demographics former = merged.getDemographics();
    return former.hasDeceasedAt()
        && (getDeaths(merged).findStewardDeath().isPresent()
            || streamStewardDeaths().anyMatch(time -> time == former.getDeceasedAt())
            || hasUnattributedOriginDeath());
  }

  /**
   * Returns whether {@code origin} brought a death without a report or a steward's write, as a
   * split of release 0.2.0 left it.
   */
  private boolean hasUnattributedOriginDeath() {
    Demographics shared = from.getDemographics();
    if (origin == null
        || !shared.hasDeceasedAt()
        || !DeathReports.hasEqualDeaths(origin.getDemographics(), shared)) {
      return false;
    }
    Member beforeMerge =
        snapshot.rewindTo(getHistory(origin).findMergeTime() - 1).findMember(from.getMemberId());
    return beforeMerge != null
        && !beforeMerge.getDemographics().hasDeceasedAt()
        && listStored(from.getIdentifiersList()).stream()
            .noneMatch(patient -> DeathReports.hasEqualDeaths(patient.getCurrent(), shared))
        && DeathReports.streamConfirmed(listStored(from.getIdentifiersList()))
            .noneMatch(time -> time == shared.getDeceasedAt())
        && !getDeaths(from).hasStewardWrite(shared.getDeceasedAt());
  }

  /**
   * A confirmed report outranks the others, but not a date that a steward gave {@code member} or
   * one merged into it.
   */
  private void applyConfirmedDeath(
      Demographics.Builder person,
      Member member,
      List<SourcePatient> patients,
      LongStream mergedDeaths) {
    OptionalLong confirmed = DeathReports.streamConfirmed(patients).min();
    if (confirmed.isEmpty()) {
      return;
    }
    boolean isStewardDeath =
        person.hasDeceasedAt()
            && LongStream.concat(getDeaths(member).findStewardDeath().stream(), mergedDeaths)
                .anyMatch(time -> time == person.getDeceasedAt());
    if (!isStewardDeath) {
      person.setDeceasedAt(confirmed.getAsLong());
    }
  }

  /** Applies if the death rests on several reports, and their order was recorded. */
  private void selectReportedDate(
      Demographics.Builder person, Member member, DeathHistory history) {
    List<SourcePatient> reports =
        history.patients().stream().filter(DeathReports::isStanding).toList();
    Demographics chosen = person.build();
    if (reports.size() > 1
        && reports.stream().allMatch(report -> report.getDeathChangedAt() != 0)
        && reports.stream()
            .anyMatch(report -> DeathReports.hasEqualDeaths(report.getCurrent(), chosen))
        && !getDeaths(member).hasStewardWrite(chosen.getDeceasedAt())) {
      applyReports(person.clearDeceasedAt(), reports.stream(), history.replayReports());
    }
  }

  /**
   * Gives a living {@code person} the {@code former} death if it is reported, else the earliest.
   */
  private void applyReports(
      Demographics.Builder person, Stream<SourcePatient> patients, Demographics former) {
    if (person.hasDeceasedAt()) {
      return;
    }
    List<SourcePatient> reports =
        patients.filter(patient -> patient.getCurrent().hasDeceasedAt()).toList();
    reports.stream()
        .map(SourcePatient::getCurrent)
        .min(
            Comparator.comparing(
                    (Demographics stated) -> !DeathReports.hasEqualDeaths(stated, former))
                .thenComparingLong(Demographics::getDeceasedAt))
        .ifPresent(stated -> person.setDeceasedAt(stated.getDeceasedAt()));
  }

  private boolean isValidReport(SourcePatient patient) {
    return DeathReports.isStanding(patient)
        && (DeathReports.hasEqualDeaths(patient.getCurrent(), from.getDemographics())
            || patient.getDeathChangedAt() != 0
            || !getDeaths(from).hasRemovedDeath());
  }

  /** Returns whether the death was reported or reversed while the other person's member had it. */
  private boolean isRecentReport(SourcePatient patient) {
    return patient.getDeathChangedAt() != 0 && patient.getDeathChangedAt() >= findJoinTime(patient);
  }

  private long findJoinTime(SourcePatient patient) {
    return origin == null
        ? getHistory(from).findJoinTime(patient.getIdentifier(), change.getIntoMemberId())
        : getHistory(origin).findMergeTime();
  }

  /** Streams those of the merged members that end on the target's side. */
  private LongStream streamStewardDeaths() {
    String survivorId = change.getIntoMemberId();
    return placements.stream()
        .filter(placement -> placement.survivorId().equals(survivorId))
        // A steward's removal of the death changed only the member that it was merged into.
        .filter(placement -> getDeaths(placement.member()).isParentDeceasedThroughout())
        .flatMapToLong(placement -> getDeaths(placement.member()).findStewardDeath().stream());
  }

  private List<SourcePatient> listStored(List<Identifier> identifiers) {
    return snapshot
        .catalog()
        .getDirectory()
        .getSourcePatients()
        .listStored(identifiers, snapshot.asOf());
  }

  private MemberHistory getHistory(Member member) {
    return new MemberHistory(snapshot, member.getMemberId());
  }

  private EarlierDeaths getDeaths(Member member) {
    return new EarlierDeaths(snapshot, member.getMemberId());
  }
}
