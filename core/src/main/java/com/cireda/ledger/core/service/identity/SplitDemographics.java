package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory.MemberVersion;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.IdentityChange;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DeathReports;
import com.cireda.ledger.core.patient.DemographicField;
import com.cireda.ledger.core.patient.DemographicMatch;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.identity.Separations.Placement;
import com.cireda.ledger.core.service.legacy.UnversionedDeaths;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a member's demographics in a split. Deaths and corrections follow the identifiers whose
 * sources stated them; a value that no source stated is a steward's, and stays.
 */
final class SplitDemographics {
  private final Snapshot snapshot;
  private final IdentityChange change;
  private final Member from;
  private final List<SourcePatient> moved;
  private final List<SourcePatient> kept;
  private final List<Placement> placements;

  /** The merged-away member whose demographics the target starts from. */
  private final @Nullable Member origin;

  /** The identifiers on whose reports a death rests after the split. */
  private final Set<Identifier> effectiveReports = new HashSet<>();

  private final Demographics keptDemographics;
  private final Demographics targetDemographics;

  SplitDemographics(
      Snapshot snapshot,
      IdentityChange change,
      List<Identifier> keptIdentifiers,
      List<Placement> placements) {
    this.snapshot = snapshot;
    this.change = change;
    this.placements = placements;
    from = snapshot.getMember(change.getFromMemberId());
    moved = listStored(change.getIdentifiersList());
    kept = listStored(keptIdentifiers);
    Member target = snapshot.findMember(change.getIntoMemberId());
    origin = target == null ? findOrigin() : target.getMergedInto().isEmpty() ? null : target;
    keptDemographics = computeKept();
    targetDemographics = computeTarget(target);
  }

  Demographics getKept() {
    return keptDemographics;
  }

  Demographics getTarget() {
    return targetDemographics;
  }

  /**
   * Lists the other demographics that the data of a release before 0.3.0 permits for the split
   * member.
   */
  List<Demographics> listKeptAlternatives() {
    var alternatives = new ArrayList<>(UnversionedDeaths.listAlternatives(keptDemographics, kept));
    var lineage = new Lineage(snapshot, from);
    if (Iterators.getLast(lineage.iterateVersions()).systemTime()
        >= snapshot.catalog().getEnvironments().findEngineStartTime(3)) {
      return alternatives;
    }
    Demographics.Builder edited = new FieldHistory(snapshot, lineage, kept).replayWrites(false);
    copyDeath(keptDemographics, edited);
    // A value that changes although no patient leaves may be a steward's, who restated it.
    Demographics.Builder unsplit =
        new FieldHistory(snapshot, lineage, listStored(from.getIdentifiersList())).replayWrites();
    Demographics.Builder restated = keptDemographics.toBuilder();
    for (DemographicField field : DemographicField.values()) {
      if (field.hasEqualValues(unsplit, keptDemographics)) {
        field.setValue(restated, field.getValue(from.getDemographics()));
      }
    }
    Collections.addAll(alternatives, edited.build(), restated.build());
    return alternatives;
  }

  List<Demographics> listTargetAlternatives() {
    return change.getDemographics().hasDeceasedAt()
        ? List.of()
        : UnversionedDeaths.listAlternatives(targetDemographics, moved);
  }

  /** Returns the {@code originMemberId} of a new target. */
  String getOriginId() {
    return change.hasDemographics() ? "" : Objects.requireNonNullElse(origin, from).getMemberId();
  }

  /** Lists every moved patient, and the others that change, as they will be. */
  List<SourcePatient> listPatients() {
    var patients = new ArrayList<SourcePatient>();
    SetMultimap<Identifier, Demographics> formerDescriptions = collectFormerDescriptions();
    for (SourcePatient patient : moved) {
      SourcePatient.Builder updated = removeAccepted(patient, keptDemographics, targetDemographics);
      if (effectiveReports.contains(patient.getIdentifier())
          || (isRecentReport(patient)
              && patient.getDeathStatus() == SourcePatient.DeathStatus.OVERRULED)) {
        updated.clearDeathStatus();
      }
      // Otherwise the next statement is checked as a first one.
      boolean isChecked =
          !patient.getMemberId().isEmpty()
              && Stream.concat(
                      Stream.of(targetDemographics),
                      formerDescriptions.get(patient.getIdentifier()).stream())
                  .anyMatch(description ->
                      !DemographicMatch.of(patient.getCurrent(), description).isContradiction());
      patients.add(
          confirmReport(
              (isChecked ? updated.setMemberId(change.getIntoMemberId()) : updated).build()));
    }
    Member target = snapshot.findMember(change.getIntoMemberId());
    for (SourcePatient patient :
        listStored(target == null ? List.of() : target.getIdentifiersList())) {
      if (!confirmReport(patient).equals(patient)) {
        patients.add(confirmReport(patient));
      }
    }
    for (SourcePatient patient : kept) {
      SourcePatient.Builder staying = removeAccepted(patient, targetDemographics, keptDemographics);
      if (effectiveReports.contains(patient.getIdentifier())) {
        staying.clearDeathStatus();
      }
      String checkedId =
          snapshot.catalog().getDirectory().resolveMerges(patient.getMemberId(), snapshot.asOf());
      SourcePatient updated =
          (checkedId.equals(from.getMemberId()) ? staying.setMemberId(checkedId) : staying).build();
      if (!updated.equals(patient)) {
        patients.add(updated);
      }
    }
    return patients;
  }

  /** A death that the split states is a steward's. */
  private SourcePatient confirmReport(SourcePatient patient) {
    return DeathReports.hasEqualDeaths(change.getDemographics(), targetDemographics)
        ? DeathReports.confirmReport(patient, targetDemographics)
        : patient;
  }

  /**
   * Collects those of the target and of the members that brought the identifiers. A source may
   * still state one that a steward has since edited.
   */
  private SetMultimap<Identifier, Demographics> collectFormerDescriptions() {
    SetMultimap<Identifier, Demographics> descriptions = HashMultimap.create();
    Member target = snapshot.findMember(change.getIntoMemberId());
    Iterable<Member> targetTree =
        target == null
            ? List.of()
            : snapshot.catalog().getDirectory().iterateMergeTree(target, snapshot.asOf());
    Stream<String> formerIds =
        Stream.concat(placements.stream().map(Placement::member), Streams.stream(targetTree))
            .filter(member ->
                !Collections.disjoint(
                    getHistory(member).findOwnIdentifiers(), change.getIdentifiersList()))
            .map(Member::getMemberId);
    Stream.concat(formerIds, Stream.of(change.getIntoMemberId()))
        .flatMap(id -> new MemberHistory(snapshot, id).streamVersions())
        .map(MemberVersion::member)
        .forEach(member ->
            member
                .getIdentifiersList()
                .forEach(id -> descriptions.put(id, member.getDemographics())));
    return descriptions;
  }

  /** Stops accepting the {@code other} person's description, which the shared member had. */
  private static SourcePatient.Builder removeAccepted(
      SourcePatient patient, Demographics other, Demographics own) {
    return patient.toBuilder()
        .clearAccepted()
        .addAllAccepted(
            patient.getAcceptedList().stream()
                .filter(accepted ->
                    DemographicMatch.of(accepted, other).isContradiction()
                        || !DemographicMatch.of(accepted, own).isContradiction())
                .toList());
  }

  private Demographics computeTarget(@Nullable Member existing) {
    Member base = origin != null ? origin : existing != null ? existing : from;
    var lineage = new Lineage(snapshot, base);
    var patients = new ArrayList<>(moved);
    if (existing != null) {
      patients.addAll(listStored(existing.getIdentifiersList()));
    }
    Demographics.Builder target;
    if (existing == null && change.hasDemographics()) {
      target = change.getDemographics().toBuilder();
      if (target.hasDeceasedAt()) {
        return target.build();
      }
    } else {
      target = new FieldHistory(snapshot, lineage, patients).replayWrites();
      moveUnrecordedWrites(target);
      // A merged member's reported death is decided again below.
      if (origin == null ? existing != null : retainsDeath(origin)) {
        copyDeath(base.getDemographics(), target);
      }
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
      streamStewardDeaths(true).min().ifPresent(target::setDeceasedAt);
    }
    selectReportedDate(target, base, new DeathHistory(snapshot, lineage, patients));
    applyConfirmedDeath(target, base, patients, streamStewardDeaths(true));
    return target.build();
  }

  private Demographics computeKept() {
    Demographics shared = from.getDemographics();
    var lineage = new Lineage(snapshot, from);
    Demographics.Builder remaining = new FieldHistory(snapshot, lineage, kept).replayWrites();
    copyDeath(shared, remaining);
    LongPredicate isSharedDeath = time -> time == shared.getDeceasedAt();
    if (shared.hasDeceasedAt()
        && getHistory(from).findStewardDeath().isEmpty()
        && streamStewardDeaths(false).noneMatch(isSharedDeath)
        && (streamStewardDeaths(true).anyMatch(isSharedDeath)
            || hasUnattributedOriginDeath()
            || DeathReports.streamConfirmed(moved).anyMatch(isSharedDeath)
            || moved.stream()
                .anyMatch(patient -> DeathReports.hasEqualDeaths(patient.getCurrent(), shared)))) {
      remaining.clearDeceasedAt();
      streamStewardDeaths(false).min().ifPresent(remaining::setDeceasedAt);
      applyReports(remaining, kept.stream().filter(this::isValidReport), shared);
    }
    selectReportedDate(remaining, from, new DeathHistory(snapshot, lineage, kept));
    applyConfirmedDeath(remaining, from, kept, streamStewardDeaths(false));
    return remaining.build();
  }

  private boolean retainsDeath(Member merged) {
    Demographics former = merged.getDemographics();
    return former.hasDeceasedAt()
        && (getHistory(merged).findStewardDeath().isPresent()
            || streamStewardDeaths(true).anyMatch(time -> time == former.getDeceasedAt())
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
        && Stream.concat(moved.stream(), kept.stream())
            .noneMatch(patient -> DeathReports.hasEqualDeaths(patient.getCurrent(), shared))
        && !getHistory(from).hasStewardDeath(shared.getDeceasedAt());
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
            && LongStream.concat(getHistory(member).findStewardDeath().stream(), mergedDeaths)
                .anyMatch(time -> time == person.getDeceasedAt());
    if (!isStewardDeath) {
      person.setDeceasedAt(confirmed.getAsLong());
    }
  }

  private static void copyDeath(Demographics source, Demographics.Builder person) {
    if (source.hasDeceasedAt()) {
      person.setDeceasedAt(source.getDeceasedAt());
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
        && !getHistory(member).hasStewardWrite(chosen.getDeceasedAt())) {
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
    reports.forEach(report -> effectiveReports.add(report.getIdentifier()));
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
            || !DeathReports.mayBeOverruled(patient, getHistory(from)));
  }

  /** Moves a value that filled in a blank, or that a release before 0.3.0 corrected. */
  private void moveUnrecordedWrites(Demographics.Builder target) {
    Demographics shared = from.getDemographics();
    for (DemographicField field : DemographicField.values()) {
      if (!field.hasEqualValues(shared, keptDemographics)
          && moved.stream().anyMatch(patient -> field.hasEqualValues(patient.getCurrent(), shared))
          && !FieldHistory.hasCorrection(moved, field, shared)
          && (field.isStated(keptDemographics) || !field.isStated(target))) {
        field.setValue(target, field.getValue(shared));
      }
    }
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

  /** Finds the merged member that last brought the first identifier that any of them brought. */
  private @Nullable Member findOrigin() {
    var originsByIdentifier = new HashMap<Identifier, Member>();
    placements.stream()
        .map(Placement::member)
        .sorted(Comparator.comparingLong(member -> getHistory(member).findMergeTime()))
        .forEach(member ->
            getHistory(member)
                .findOwnIdentifiers()
                .forEach(id -> originsByIdentifier.put(id, member)));
    return change.getIdentifiersList().stream()
        .map(originsByIdentifier::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Streams those of the merged members that end on the target's side, or on the other. */
  private LongStream streamStewardDeaths(boolean followsTarget) {
    String survivorId = followsTarget ? change.getIntoMemberId() : from.getMemberId();
    return placements.stream()
        .filter(placement -> placement.survivorId().equals(survivorId))
        // A steward's removal of the death changed only the member that it was merged into.
        .filter(placement -> getHistory(placement.member()).isParentDeceasedThroughout())
        .flatMapToLong(placement -> getHistory(placement.member()).findStewardDeath().stream());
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
}
