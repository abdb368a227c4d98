package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.SourcePatient;
import com.google.common.collect.FluentIterable;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** What each source has said about its patients. */
public final class SourcePatients {
  private final KeyValueReader reader;

  SourcePatients(KeyValueReader reader) {
    this.reader = reader;
  }

  /** Returns the latest state, which may be newer than a snapshot, or the default instance. */
  public SourcePatient get(String sourceId, String patientId) {
    byte[] stored = reader.get(Table.SOURCE_PATIENTS, Keys.encode(sourceId, patientId));
    return stored == null
        ? SourcePatient.getDefaultInstance()
        : Messages.parse(SourcePatient.parser(), stored);
  }

  public boolean hasPatients(String sourceId) {
    byte[] prefix = Keys.encode(sourceId);
    return !reader
        .scan(Table.SOURCE_PATIENTS, prefix, Keys.getPrefixEnd(prefix), 1, false)
        .isEmpty();
  }

  /** Lists the aliases that have the patient id {@code number}, with or without an authority. */
  public List<SourcePatient> listAliases(String sourceId, String number) {
    byte[] prefix = (sourceId + '\0' + number + '^').getBytes(StandardCharsets.UTF_8);
    return FluentIterable.from(
            RowScanner.parseRows(
                SourcePatient.parser(),
                RowScanner.scanRows(
                    reader, Table.SOURCE_PATIENTS, prefix, Keys.getPrefixEnd(prefix), false)))
        .append(get(sourceId, number))
        .filter(patient -> !patient.getAliasOf().isEmpty())
        .toList();
  }

  /** Lists those of {@code identifiers} about which their source had spoken by {@code asOf}. */
  public List<SourcePatient> listStored(Collection<Identifier> identifiers, long asOf) {
    return identifiers.stream()
        .map(identifier -> getVersion(identifier, asOf))
        .filter(SourcePatient::hasIdentifier)
        .toList();
  }

  /** Returns the default instance if the source had not spoken by {@code asOf}. */
  public SourcePatient getVersion(Identifier identifier, long asOf) {
    SourcePatient latest = get(identifier.getSourceId(), identifier.getPatientId());
    if (latest.getChangedAt() <= asOf) {
      return latest;
    }
    byte[] key = Keys.encode(identifier.getSourceId(), identifier.getPatientId());
    return Objects.requireNonNullElse(
        Messages.parseFirst(
            SourcePatient.parser(),
            reader.scan(
                Table.SOURCE_PATIENT_VERSIONS,
                Keys.append(key, 0L),
                Keys.append(key, asOf + 1),
                1,
                true)),
        SourcePatient.getDefaultInstance());
  }

  /** Iterates over the latest state of the patients after the key {@code afterKey}. */
  public Iterable<Row> scanPatients(byte[] afterKey) {
    return RowScanner.scanRows(
        reader, Table.SOURCE_PATIENTS, Keys.getSuccessor(afterKey), Keys.LAST, false);
  }

  private static SourcePatient removeTimes(SourcePatient patient) {
    return patient.toBuilder()
        .clearUpdatedAt()
        .clearFieldUpdatedAt()
        .clearChangedAt()
        .clearFutureReceivedAt()
        .clearOrder()
        .build();
  }

  void applyChange(
      CatalogChange change, long systemTime, int engineVersion, KeyValueWriter writer) {
    for (SourcePatient patient : change.getSourcePatientsList()) {
      Identifier identifier = patient.getIdentifier();
      SourcePatient replaced = get(identifier.getSourceId(), identifier.getPatientId());
      byte[] patientKey = Keys.encode(identifier.getSourceId(), identifier.getPatientId());
      SourcePatient.Builder written = patient.toBuilder().setChangedAt(replaced.getChangedAt());
      if (EngineFeature.VERSIONED_PATIENTS.isEnabledIn(engineVersion)
          && !removeTimes(patient).equals(removeTimes(replaced))) {
        written.setChangedAt(systemTime);
        if (replaced.hasIdentifier()) {
          writer.put(
              Table.SOURCE_PATIENT_VERSIONS,
              Keys.append(patientKey, replaced.getChangedAt()),
              replaced.toByteArray());
        }
      }
      writer.put(Table.SOURCE_PATIENTS, patientKey, written.build().toByteArray());
    }
  }
}
