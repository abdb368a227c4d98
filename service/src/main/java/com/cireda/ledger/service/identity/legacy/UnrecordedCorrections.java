package com.cireda.ledger.service.identity.legacy;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory.MemberVersion;
import com.cireda.ledger.engine.patient.DemographicField;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.SourcePatient.Correction;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;

/**
 * Infers the corrections of one field that release 0.2.0 applied without recording them. A patient
 * has accepted both the value that it replaced and the one that it wrote, and still stated its last
 * one at the upgrade.
 */
public final class UnrecordedCorrections {
  private final Snapshot beforeUpgrade;
  private final DemographicField field;
  private final boolean attributesOverwritten;
  private final Map<Identifier, Optional<Correction>> lastCorrections = new HashMap<>();

  /**
   * Without {@code attributesOverwritten}, a value that a patient overwrote counts as a steward's.
   */
  public UnrecordedCorrections(
      Snapshot snapshot, DemographicField field, boolean attributesOverwritten) {
    this.attributesOverwritten = attributesOverwritten;
    long upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_3_WRITES);
    beforeUpgrade = snapshot.rewindTo(Math.min(snapshot.asOf(), Math.max(upgradeTime, 1) - 1));
    this.field = field;
  }

  public Optional<Correction> findLast(Identifier identifier) {
    return lastCorrections.computeIfAbsent(identifier, this::inferLast);
  }

  /**
   * Returns whether the patient may have written {@code version}. A steward's edit that the patient
   * then overwrote left the same rows, and so counts too.
   */
  public boolean isAuthor(Identifier identifier, MemberVersion version, MemberVersion previous) {
    return attributesOverwritten
        && findLast(identifier)
            .filter(last -> last.getSystemTime() >= version.systemTime() - 1)
            .isPresent()
        && hasAccepted(getPatient(identifier), previous)
        && hasAccepted(getPatient(identifier), version);
  }

  private Optional<Correction> inferLast(Identifier identifier) {
    SourcePatient patient = getPatient(identifier);
    if (patient.getAcceptedCount() < 2
        || patient.getCorrectionsList().stream()
            .anyMatch(other -> field.isStated(other.getValues()))) {
      return Optional.empty();
    }
    Snapshot held = beforeUpgrade;
    while (true) {
      String holder = held.getHolder(identifier.getSourceId(), identifier.getPatientId());
      if (!Keys.isMember(holder)) {
        return Optional.empty();
      }
      Iterator<MemberVersion> versions =
          held.catalog()
              .getDirectory()
              .streamVersions(holder, held.asOf())
              .takeWhile(linked -> linked.member().getIdentifiersList().contains(identifier))
              .iterator();
      MemberVersion version = versions.next();
      while (versions.hasNext()) {
        MemberVersion previous = versions.next();
        if (isCurrentWrite(patient, version, previous)) {
          Demographics.Builder values = Demographics.newBuilder();
          field.setValue(values, field.getValue(patient.getCurrent()));
          return Optional.of(
              Correction.newBuilder()
                  .setValues(values)
                  .setSystemTime(version.systemTime() - 1)
                  .build());
        }
        version = previous;
      }
      held = beforeUpgrade.rewindTo(version.systemTime() - 1);
    }
  }

  private boolean isCurrentWrite(
      SourcePatient patient, MemberVersion version, MemberVersion previous) {
    Demographics replaced = previous.member().getDemographics();
    return field.hasEqualValues(version.member().getDemographics(), patient.getCurrent())
        && field.isStated(patient.getCurrent())
        && field.isStated(replaced)
        && !field.hasEqualValues(replaced, patient.getCurrent())
        && hasAccepted(patient, previous);
  }

  private boolean hasAccepted(SourcePatient patient, MemberVersion version) {
    return patient.getAcceptedList().stream()
        .anyMatch(accepted -> field.hasEqualValues(accepted, version.member().getDemographics()));
  }

  private SourcePatient getPatient(Identifier identifier) {
    return beforeUpgrade
        .catalog()
        .getDirectory()
        .getSourcePatients()
        .getVersion(identifier, beforeUpgrade.asOf());
  }
}
