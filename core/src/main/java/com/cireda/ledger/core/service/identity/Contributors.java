package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory.MemberVersion;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DeathReports;
import com.cireda.ledger.core.patient.DemographicField;
import com.cireda.ledger.core.service.Snapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The identifiers and merged members on one side of a split, and what they gave a member. */
final class Contributors {
  private final Snapshot snapshot;
  private final Set<Identifier> identifiers;
  private final List<SourcePatient> patients;
  private final List<Member> mergedMembers;

  /** The version that gave a field a value, and the demographics before it. */
  private record Write(long systemTime, Demographics written, Demographics replaced) {}

  Contributors(Snapshot snapshot, Collection<Identifier> identifiers, List<Member> mergedMembers) {
    this.snapshot = snapshot;
    this.identifiers = Set.copyOf(identifiers);
    this.mergedMembers = mergedMembers;
    patients = snapshot.catalog().getDirectory().getSourcePatients().listStored(identifiers);
  }

  List<SourcePatient> getPatients() {
    return patients;
  }

  /** Returns the demographics of {@code member} without what only this side gave it. */
  Demographics revertWrites(Member member, Contributors remaining) {
    List<MemberVersion> versions = listSharedVersions(member);
    Demographics.Builder reverted = member.getDemographics().toBuilder();
    for (DemographicField field : DemographicField.values()) {
      field.setValue(reverted, field.getValue(skipWrites(versions, field, remaining)));
    }
    if (statesDeath(member.getDemographics()) && !isEarlierDeath(versions, remaining)) {
      DeathReports.applyEarliest(reverted.clearDeceasedAt(), remaining.patients.stream());
    }
    return reverted.build();
  }

  /** Returns whether the member has had its death, unreversed, since before this side joined. */
  private boolean isEarlierDeath(List<MemberVersion> versions, Contributors remaining) {
    MemberVersion oldest = versions.getLast();
    return Collections.disjoint(identifiers, oldest.member().getIdentifiersList())
        && versions.stream()
            .allMatch(version ->
                hasEqualDeaths(
                    version.member().getDemographics(), oldest.member().getDemographics()))
        && remaining.patients.stream()
            .noneMatch(patient ->
                !patient.getCurrent().hasDeceasedAt()
                    && patient.getDeathChangedAt() >= oldest.systemTime());
  }

  static boolean hasEqualDeaths(Demographics first, Demographics second) {
    return first.hasDeceasedAt() == second.hasDeceasedAt()
        && first.getDeceasedAt() == second.getDeceasedAt();
  }

  /** Lists, newest first, the versions since this side joined the member, and the one before. */
  private List<MemberVersion> listSharedVersions(Member member) {
    long mergedAt =
        mergedMembers.stream()
            .mapToLong(merged -> new MemberHistory(snapshot, merged.getMemberId()).findMergeTime())
            .min()
            .orElse(Long.MAX_VALUE);
    var versions = new ArrayList<MemberVersion>();
    var iterator = new MemberHistory(snapshot, member.getMemberId()).streamVersions().iterator();
    do {
      versions.add(iterator.next());
    } while (iterator.hasNext()
        && (versions.getLast().systemTime() >= mergedAt
            || !Collections.disjoint(
                identifiers, versions.getLast().member().getIdentifiersList())));
    return versions;
  }

  /** Returns the newest of {@code versions} whose {@code field} is not only this side's. */
  private Demographics skipWrites(
      List<MemberVersion> versions, DemographicField field, Contributors remaining) {
    for (int index = 0; index + 1 < versions.size(); index++) {
      var write =
          new Write(
              versions.get(index).systemTime(),
              versions.get(index).member().getDemographics(),
              versions.get(index + 1).member().getDemographics());
      if (!field.hasEqualValues(write.written(), write.replaced())
          && (!isAuthor(field, write) || remaining.statesValue(field, write.written()))) {
        return write.written();
      }
    }
    return versions.getLast().member().getDemographics();
  }

  private boolean isAuthor(DemographicField field, Write write) {
    // Filling in a blank is no correction, and releases before 0.3.0 recorded none.
    boolean isUnrecorded =
        !field.isStated(write.replaced())
            || write.systemTime() < snapshot.catalog().getEnvironments().findEngineStartTime(3);
    return (isUnrecorded && statesValue(field, write.written()))
        || patients.stream()
            .flatMap(patient -> patient.getCorrectionsList().stream())
            .anyMatch(correction ->
                correction.getSystemTime() < write.systemTime()
                    && field.hasEqualValues(correction.getValues(), write.written()));
  }

  private boolean statesValue(DemographicField field, Demographics demographics) {
    return patients.stream()
        .anyMatch(patient -> field.hasEqualValues(patient.getCurrent(), demographics));
  }

  private boolean statesDeath(Demographics demographics) {
    return demographics.hasDeceasedAt()
        && Stream.concat(
                patients.stream().map(SourcePatient::getCurrent),
                mergedMembers.stream()
                    .filter(
                        merged -> new MemberHistory(snapshot, merged.getMemberId()).hasOwnDeath())
                    .map(Member::getDemographics))
            .anyMatch(stated -> hasEqualDeaths(stated, demographics));
  }
}
