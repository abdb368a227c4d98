package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory.MemberVersion;
import com.cireda.ledger.engine.patient.DemographicField;
import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.identity.Separations.Placement;
import com.cireda.ledger.service.identity.legacy.UnversionedDeaths;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a member's name, birth date and sex in a split. Corrections follow the identifiers whose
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

  private final Demographics keptDemographics;
  private final Demographics targetDemographics;

  /** Whether the target is new, and starts from a description instead of another member. */
  private final boolean isTargetDescribed;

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
    Demographics derived = computeTarget(target);
    Optional<Demographics> stated =
        target == null && origin == null && !change.hasDemographics()
            ? findOtherDescription(derived)
            : Optional.empty();
    targetDemographics = stated.orElse(derived);
    isTargetDescribed = change.hasDemographics() || stated.isPresent();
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
  List<Demographics> listKeptAlternatives(Demographics planned) {
    var alternatives = new ArrayList<>(UnversionedDeaths.listAlternatives(planned, kept));
    var lineage = new Lineage(snapshot, from);
    if (Iterators.getLast(lineage.iterateVersions()).systemTime()
        >= snapshot.catalog().getEnvironments().findStartTime(EngineFeature.VERSIONED_PATIENTS)) {
      return alternatives;
    }
    Demographics.Builder edited = new FieldHistory(snapshot, lineage, kept).replayWrites(false);
    copyDeath(planned, edited);
    // A value that changes although no patient leaves may be a steward's, who restated it.
    Demographics.Builder unsplit =
        new FieldHistory(snapshot, lineage, listStored(from.getIdentifiersList())).replayWrites();
    Demographics.Builder restated = planned.toBuilder();
    for (DemographicField field : DemographicField.values()) {
      if (field.hasEqualValues(unsplit, keptDemographics)) {
        field.setValue(restated, field.getValue(from.getDemographics()));
      }
    }
    Collections.addAll(alternatives, edited.build(), restated.build());
    return alternatives;
  }

  List<Demographics> listTargetAlternatives(Demographics planned) {
    return change.getDemographics().hasDeceasedAt()
        ? List.of()
        : UnversionedDeaths.listAlternatives(planned, moved);
  }

  @Nullable Member getOrigin() {
    return origin;
  }

  /** Returns the {@code originMemberId} of a new target. */
  String getOriginId() {
    return isTargetDescribed ? "" : Objects.requireNonNullElse(origin, from).getMemberId();
  }

  /** Lists every moved patient, and the others that change, as they will be. */
  List<SourcePatient> listPatients() {
    var patients = new ArrayList<SourcePatient>();
    SetMultimap<Identifier, Demographics> formerDescriptions = collectFormerDescriptions();
    for (SourcePatient patient : moved) {
      SourcePatient.Builder updated = removeAccepted(patient, keptDemographics, targetDemographics);

      // Otherwise the next statement is checked as a first one.
      boolean isChecked =
          !patient.getMemberId().isEmpty()
              && Stream.concat(
                      Stream.of(targetDemographics),
                      formerDescriptions.get(patient.getIdentifier()).stream())
                  .anyMatch(description ->
                      !DemographicMatch.of(patient.getCurrent(), description).isContradiction());
      patients.add((isChecked ? updated.setMemberId(change.getIntoMemberId()) : updated).build());
    }
    for (SourcePatient patient : kept) {
      SourcePatient.Builder staying = removeAccepted(patient, targetDemographics, keptDemographics);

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

  /** Has the death that the target starts from, which decides between reports without an order. */
  private Demographics computeTarget(@Nullable Member existing) {
    if (existing == null && change.hasDemographics()) {
      return change.getDemographics();
    }
    Member base = origin != null ? origin : existing != null ? existing : from;
    var patients = new ArrayList<>(moved);
    if (existing != null) {
      patients.addAll(listStored(existing.getIdentifiersList()));
    }
    Demographics.Builder target =
        new FieldHistory(snapshot, new Lineage(snapshot, base), patients).replayWrites();
    moveUnrecordedWrites(target);
    copyDeath(base.getDemographics(), target);
    return target.build();
  }

  /**
   * Returns the latest description of a moved patient that has a name or a birth date of its own.
   * The {@code copy} of the split member would make that person a namesake.
   */
  private Optional<Demographics> findOtherDescription(Demographics copy) {
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.SOURCE_DESCRIBED_TARGETS)) {
      return Optional.empty();
    }
    List<Demographics> descriptions =
        moved.stream()
            .sorted(Comparator.comparingLong(SourcePatient::getChangedAt).reversed())
            .map(SourcePatient::getCurrent)
            .filter(stated -> !stated.getName().isEmpty())
            .toList();
    // The copy may have followed a moved patient's correction.
    if (descriptions.stream()
        .anyMatch(stated ->
            DemographicMatch.hasEqualNames(stated, copy)
                && !DemographicMatch.of(stated, copy).isContradiction())) {
      return Optional.empty();
    }
    return descriptions.stream()
        .findFirst()
        .map(stated -> {
          Demographics.Builder target = Demographics.newBuilder().setSex("unknown");
          for (DemographicField field : DemographicField.values()) {
            if (field.isStated(stated)) {
              field.setValue(target, field.getValue(stated));
            }
          }
          copyDeath(copy, target);
          return target.build();
        });
  }

  private Demographics computeKept() {
    Demographics.Builder remaining =
        new FieldHistory(snapshot, new Lineage(snapshot, from), kept).replayWrites();
    copyDeath(from.getDemographics(), remaining);
    return remaining.build();
  }

  static void copyDeath(Demographics source, Demographics.Builder person) {
    if (source.hasDeceasedAt()) {
      person.setDeceasedAt(source.getDeceasedAt());
    }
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
