package com.cireda.ledger.core.service.identity;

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
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides a member's demographics in a split. Deaths and corrections follow the identifiers whose
 * sources stated them; a value that no source stated is a steward's, and stays.
 */
final class SplitDemographics {
  private final Snapshot snapshot;
  private final IdentityChange change;
  private final Member from;
  private final Contributors moved;
  private final Contributors kept;
  private final List<Placement> placements;

  /** The merged-away member whose demographics the target starts from. */
  private final @Nullable Member origin;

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
    moved = new Contributors(snapshot, change.getIdentifiersList(), listMergedMembers(from, true));
    kept = new Contributors(snapshot, keptIdentifiers, List.of());
    Member target = snapshot.findMember(change.getIntoMemberId());
    origin = target == null ? findOrigin() : target.getMergedInto().isEmpty() ? null : target;
    keptDemographics = moved.revertWrites(from, kept);
    targetDemographics = computeTarget(target);
  }

  Demographics getKept() {
    return keptDemographics;
  }

  Demographics getTarget() {
    return targetDemographics;
  }

  /** Lists every moved patient, and the kept ones that change, as they will be. */
  List<SourcePatient> listPatients() {
    var patients = new ArrayList<SourcePatient>();
    for (SourcePatient patient : moved.getPatients()) {
      SourcePatient.Builder updated = removeAccepted(patient, keptDemographics, targetDemographics);
      if (isRecentReport(patient)
          && patient.getDeathStatus() == SourcePatient.DeathStatus.OVERRULED) {
        updated.clearDeathStatus();
      }
      // Otherwise the next statement is checked as a first one.
      boolean isChecked =
          !patient.getMemberId().isEmpty()
              && !DemographicMatch.of(patient.getCurrent(), targetDemographics).isContradiction();
      patients.add((isChecked ? updated.setMemberId(change.getIntoMemberId()) : updated).build());
    }
    for (SourcePatient patient : kept.getPatients()) {
      SourcePatient updated = removeAccepted(patient, targetDemographics, keptDemographics).build();
      if (!updated.equals(patient)) {
        patients.add(updated);
      }
    }
    return patients;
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
    Demographics.Builder target;
    if (existing == null && change.hasDemographics()) {
      target = change.getDemographics().toBuilder();
    } else {
      target =
          origin != null
              ? restoreOrigin(origin)
              : existing != null
                  ? existing.getDemographics().toBuilder()
                  : from.getDemographics().toBuilder().clearDeceasedAt();
      applyCorrections(target);
    }
    Demographics shared = from.getDemographics();
    DeathReports.applyEarliest(
        target,
        moved.getPatients().stream()
            .filter(patient ->
                isRecentReport(patient)
                    || (DeathReports.isStanding(patient) && shared.hasDeceasedAt()))
            .map(patient -> patient.toBuilder().clearDeathStatus()));
    if (!target.hasDeceasedAt() && !Contributors.hasEqualDeaths(shared, keptDemographics)) {
      target.setDeceasedAt(shared.getDeceasedAt());
    }
    return target.build();
  }

  /** Removes what the members that it leaves behind gave it, and a death that has changed since. */
  private Demographics.Builder restoreOrigin(Member merged) {
    List<Member> leftMembers = listMergedMembers(merged, false);
    List<Identifier> leftIdentifiers =
        leftMembers.stream()
            .flatMap(member -> getHistory(member).findOwnIdentifiers().stream())
            .toList();
    Demographics.Builder restored =
        new Contributors(snapshot, leftIdentifiers, leftMembers)
            .revertWrites(merged, moved).toBuilder();
    boolean hasChangedDeath =
        moved.getPatients().stream()
            .anyMatch(patient ->
                isRecentReport(patient)
                    && patient.getDeathStatus() != SourcePatient.DeathStatus.REDUNDANT);
    return hasChangedDeath ? restored.clearDeceasedAt() : restored;
  }

  private void applyCorrections(Demographics.Builder target) {
    List<Demographics> corrections =
        moved.getPatients().stream()
            .flatMap(patient ->
                patient.getCorrectionsList().stream()
                    .filter(correction -> correction.getSystemTime() >= findJoinTime(patient)))
            .sorted(Comparator.comparingLong(SourcePatient.Correction::getSystemTime))
            .map(SourcePatient.Correction::getValues)
            .toList();
    for (DemographicField field : DemographicField.values()) {
      if (!field.hasEqualValues(from.getDemographics(), keptDemographics)
          && (field.isStated(keptDemographics) || !field.isStated(target))) {
        field.setValue(target, field.getValue(from.getDemographics()));
      }
      corrections.stream()
          .filter(field::isStated)
          .forEach(values -> field.refineValue(target, field.getValue(values)));
    }
  }

  /** Returns whether the death was reported or reversed while the other person's member had it. */
  private boolean isRecentReport(SourcePatient patient) {
    return patient.getDeathChangedAt() != 0 && patient.getDeathChangedAt() >= findJoinTime(patient);
  }

  private long findJoinTime(SourcePatient patient) {
    return origin == null
        ? getHistory(from).findLinkTime(List.of(patient.getIdentifier()))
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

  /** Lists the members merged into {@code root} that do, or do not, end on the target's side. */
  private List<Member> listMergedMembers(Member root, boolean followsTarget) {
    Set<String> followerIds =
        placements.stream()
            .filter(placement -> placement.survivorId().equals(change.getIntoMemberId()))
            .map(placement -> placement.member().getMemberId())
            .collect(Collectors.toSet());
    return Streams.stream(snapshot.catalog().getDirectory().iterateMergeTree(root, snapshot.asOf()))
        .skip(1)
        .filter(member -> followerIds.contains(member.getMemberId()) == followsTarget)
        .toList();
  }

  private MemberHistory getHistory(Member member) {
    return new MemberHistory(snapshot, member.getMemberId());
  }
}
