package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory.MemberVersion;
import com.cireda.ledger.engine.patient.DemographicField;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.identity.legacy.UnrecordedCorrections;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the name, birth date and sex of one side of a split, from the stewards' edits of {@code
 * lineage} and the statements of that side's {@code patients}.
 */
record FieldHistory(Snapshot snapshot, Lineage lineage, List<SourcePatient> patients) {
  Demographics.Builder replayWrites() {
    return replayWrites(true);
  }

  /** See {@link UnrecordedCorrections} for {@code attributesOverwritten}. */
  Demographics.Builder replayWrites(boolean attributesOverwritten) {
    Demographics.Builder person = Demographics.newBuilder();
    for (DemographicField field : DemographicField.values()) {
      var unrecorded = new UnrecordedCorrections(snapshot, field, attributesOverwritten);
      MemberVersion base = findLastRetainedWrite(field, unrecorded);
      field.setValue(person, field.getValue(base.member().getDemographics()));
      patients.stream()
          .flatMap(patient -> streamCorrections(patient, field, base.systemTime(), unrecorded))
          .sorted(Comparator.comparingLong(SourcePatient.Correction::getSystemTime))
          .forEach(correction -> field.refineValue(person, field.getValue(correction.getValues())));
    }
    return person;
  }

  /** Returns whether a recorded correction of one of {@code patients} has this value. */
  static boolean hasCorrection(
      List<SourcePatient> patients, DemographicField field, Demographics written) {
    return patients.stream()
        .flatMap(patient -> patient.getCorrectionsList().stream())
        .anyMatch(correction -> field.hasEqualValues(correction.getValues(), written));
  }

  private Stream<SourcePatient.Correction> streamCorrections(
      SourcePatient patient,
      DemographicField field,
      long earliestTime,
      UnrecordedCorrections unrecorded) {
    return Stream.concat(
            unrecorded.findLast(patient.getIdentifier()).stream(),
            patient.getCorrectionsList().stream())
        .filter(correction ->
            correction.getSystemTime() >= earliestTime
                && field.isStated(correction.getValues())
                && correction.getSystemTime() >= lineage.findStartTime(patient.getIdentifier()));
  }

  private MemberVersion findLastRetainedWrite(
      DemographicField field, UnrecordedCorrections unrecorded) {
    Iterator<MemberVersion> versions = lineage.iterateVersions();
    MemberVersion version = versions.next();
    while (versions.hasNext()) {
      MemberVersion previous = versions.next();
      if (!field.hasEqualValues(
              version.member().getDemographics(), previous.member().getDemographics())
          && isRetainedWrite(field, version, previous, unrecorded)) {
        break;
      }
      version = previous;
    }
    return version;
  }

  private boolean isRetainedWrite(
      DemographicField field,
      MemberVersion version,
      MemberVersion previous,
      UnrecordedCorrections unrecorded) {
    Member member = version.member();
    Demographics written = member.getDemographics();
    List<SourcePatient> linked =
        snapshot
            .catalog()
            .getDirectory()
            .getSourcePatients()
            .listStored(member.getIdentifiersList(), snapshot.asOf());
    boolean isStillStated =
        patients.stream().anyMatch(patient -> field.hasEqualValues(patient.getCurrent(), written));
    if (member.getIdentityVersion() != previous.member().getIdentityVersion()
        || !member.getMemberId().equals(previous.member().getMemberId())) {
      // A split's value follows from earlier writes, unless it moved an unrecorded one.
      return isStillStated && !hasCorrection(linked, field, written) && hasMoved(field, version);
    }
    List<SourcePatient> authors =
        linked.stream()
            .filter(patient ->
                patient.getCorrectionsList().stream()
                    .anyMatch(correction ->
                        correction.getSystemTime() >= previous.systemTime()
                            && correction.getSystemTime() < version.systemTime()
                            && field.hasEqualValues(correction.getValues(), written)))
            .toList();
    if (authors.isEmpty() && !isStillStated) {
      authors =
          linked.stream()
              .filter(patient ->
                  isUnrecordedAuthor(patient, field, version, previous)
                      || unrecorded.isAuthor(patient.getIdentifier(), version, previous))
              .toList();
    }
    return authors.stream()
        .allMatch(author ->
            patients.contains(author)
                && lineage.findStartTime(author.getIdentifier()) < version.systemTime());
  }

  /** Returns whether the split that wrote {@code version} took the value from the split member. */
  private boolean hasMoved(DemographicField field, MemberVersion version) {
    Member member = version.member();
    if (member.getIdentifiersCount() == 0) {
      return false;
    }
    Identifier last = member.getIdentifiersList().getLast();
    Snapshot before = snapshot.rewindTo(version.systemTime() - 1);
    String fromId = before.getHolder(last.getSourceId(), last.getPatientId());
    return field.hasEqualValues(
            before.getMember(fromId).getDemographics(), member.getDemographics())
        && !field.hasEqualValues(
            snapshot.rewindTo(version.systemTime()).getMember(fromId).getDemographics(),
            member.getDemographics());
  }

  /**
   * Filling in a blank is no correction, and releases before 0.3.0 recorded none. Their author has
   * accepted the replaced value, because it spoke while the member had it.
   */
  private boolean isUnrecordedAuthor(
      SourcePatient patient,
      DemographicField field,
      MemberVersion version,
      MemberVersion previous) {
    Demographics replaced = previous.member().getDemographics();
    return (!field.isStated(replaced)
            || version.systemTime()
                < snapshot
                    .catalog()
                    .getEnvironments()
                    .findStartTime(EngineFeature.VERSIONED_PATIENTS))
        && field.hasEqualValues(patient.getCurrent(), version.member().getDemographics())
        && patient.getAcceptedList().stream()
            .anyMatch(accepted -> field.hasEqualValues(accepted, replaced));
  }
}
