package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory.MemberVersion;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DemographicField;
import com.cireda.ledger.core.service.Snapshot;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the name, birth date and sex that {@code member} has with only {@code retained} left. */
record FieldHistory(Snapshot snapshot, Member member, Set<Identifier> retained) {
  Demographics.Builder revertWrites() {
    Demographics.Builder reverted = member.getDemographics().toBuilder();
    for (DemographicField field : DemographicField.values()) {
      field.setValue(reverted, findRetainedValue(field));
    }
    return reverted;
  }

  private String findRetainedValue(DemographicField field) {
    Iterator<MemberVersion> versions =
        new MemberHistory(snapshot, member.getMemberId()).streamVersions().iterator();
    var remaining = new HashSet<>(retained);
    MemberVersion version = versions.next();
    while (versions.hasNext()) {
      MemberVersion previous = versions.next();
      Member written = version.member();
      if (!field.hasEqualValues(written.getDemographics(), previous.member().getDemographics())) {
        if (written.getIdentifiersCount() < previous.member().getIdentifiersCount()) {
          // This split restored an earlier value. What it reverted stays so if its author returns.
          previous.member().getIdentifiersList().stream()
              .filter(identifier -> !written.getIdentifiersList().contains(identifier))
              .forEach(remaining::remove);
        } else if (isRetainedWrite(field, version, previous, remaining)) {
          break;
        }
      }
      version = previous;
    }
    Demographics restored = version.member().getDemographics();
    return field.getValue(
        field.hasEqualValues(restored, member.getDemographics())
            ? restored
            : findLastCorrection(field, remaining, version.systemTime()).orElse(restored));
  }

  /** A correction made while the member was merged away has no version of the member. */
  private Optional<Demographics> findLastCorrection(
      DemographicField field, Set<Identifier> identifiers, long earliestTime) {
    return listPatients(member.getIdentifiersList().stream().filter(identifiers::contains).toList())
        .stream()
        .flatMap(patient ->
            patient.getCorrectionsList().stream()
                .filter(correction ->
                    correction.getSystemTime() >= earliestTime
                        && field.isStated(correction.getValues())
                        && isWithMember(patient.getIdentifier(), correction.getSystemTime())))
        .max(Comparator.comparingLong(SourcePatient.Correction::getSystemTime))
        .map(SourcePatient.Correction::getValues);
  }

  private boolean isWithMember(Identifier identifier, long asOf) {
    return snapshot
        .rewindTo(asOf)
        .getHolder(identifier.getSourceId(), identifier.getPatientId())
        .equals(snapshot.catalog().getDirectory().resolveMerges(member.getMemberId(), asOf));
  }

  private boolean isRetainedWrite(
      DemographicField field,
      MemberVersion version,
      MemberVersion earlier,
      Set<Identifier> remaining) {
    Demographics written = version.member().getDemographics();
    return listPatients(version.member().getIdentifiersList()).stream()
            .noneMatch(patient ->
                !remaining.contains(patient.getIdentifier())
                    && isAuthor(patient, field, version, earlier))
        || listPatients(List.copyOf(remaining)).stream()
            .anyMatch(patient -> field.hasEqualValues(patient.getCurrent(), written));
  }

  private boolean isAuthor(
      SourcePatient patient,
      DemographicField field,
      MemberVersion version,
      MemberVersion previous) {
    Demographics replaced = previous.member().getDemographics();
    // A split applies corrections that are older than the version that it replaces.
    long earliestTime =
        previous.member().getIdentityVersion() == version.member().getIdentityVersion()
            ? previous.systemTime()
            : 0;
    Demographics written = version.member().getDemographics();
    // Filling in a blank is no correction, and releases before 0.3.0 recorded none. Their author
    // has accepted the replaced value, because it spoke while the member had it.
    boolean isUnrecorded =
        !field.isStated(replaced)
            || version.systemTime() < snapshot.catalog().getEnvironments().findEngineStartTime(3);
    return (isUnrecorded
            && field.hasEqualValues(patient.getCurrent(), written)
            && patient.getAcceptedList().stream()
                .anyMatch(accepted -> field.hasEqualValues(accepted, replaced)))
        || patient.getCorrectionsList().stream()
            .anyMatch(correction ->
                correction.getSystemTime() >= earliestTime
                    && correction.getSystemTime() < version.systemTime()
                    && field.hasEqualValues(correction.getValues(), written));
  }

  private List<SourcePatient> listPatients(List<Identifier> identifiers) {
    return snapshot
        .catalog()
        .getDirectory()
        .getSourcePatients()
        .listStored(identifiers, snapshot.asOf());
  }
}
