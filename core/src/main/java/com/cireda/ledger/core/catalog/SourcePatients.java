package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.model.StrongIdHolders;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.RowScanner;
import com.cireda.ledger.core.storage.ScanLimit;
import com.cireda.ledger.core.storage.Table;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** What each source has said about its patients, indexed by their strong identifiers. */
public final class SourcePatients {
  /** Bounds the row of a number that many patients were given as a placeholder. */
  private static final int MAX_HOLDER_COUNT = 48;

  private final KeyValueReader reader;
  private final VersionedTable<StrongIdHolders> strongIds;
  private final VersionedTable<StrongIdHolders> sharedStrongIds;

  SourcePatients(KeyValueReader reader) {
    this.reader = reader;
    strongIds = VersionedTable.of(reader, Table.STRONG_IDS, StrongIdHolders.parser());
    sharedStrongIds = VersionedTable.of(reader, Table.SHARED_STRONG_IDS, StrongIdHolders.parser());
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

  /** Lists the strong identifiers that have had several holders and pass {@code filter}. */
  public List<StrongIdHolders> listShared(
      String afterId, long asOf, int limit, Predicate<StrongIdHolders> filter) {
    return sharedStrongIds.listValues(
        Keys.getSuccessor(Keys.encode(afterId)), Keys.LAST, asOf, ScanLimit.ofPage(limit), filter);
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
      CatalogChange change,
      long systemTime,
      int engineVersion,
      Function<Identifier, String> getHolder,
      KeyValueWriter writer) {
    var changed = new TreeMap<String, List<Identifier>>();
    // A split lists the patients that it moves, whose holder is about to change.
    var separatedIds = new HashSet<String>();
    Multiset<String> removedOmittedIds = HashMultiset.create();
    Function<String, List<Identifier>> editHolders =
        strongId ->
            changed.computeIfAbsent(
                strongId,
                _ -> {
                  StrongIdHolders stored = strongIds.get(Keys.encode(strongId), systemTime);
                  return new ArrayList<>(stored == null ? List.of() : stored.getIdentifiersList());
                });
    for (SourcePatient patient : change.getSourcePatientsList()) {
      Identifier identifier = patient.getIdentifier();
      SourcePatient replaced = get(identifier.getSourceId(), identifier.getPatientId());
      List<String> before = replaced.getStrongIdsList();
      List<String> after = patient.getStrongIdsList();
      before.stream()
          .filter(id -> !after.contains(id))
          .forEach(id -> {
            if (!editHolders.apply(id).remove(identifier)) {
              removedOmittedIds.add(id);
            }
          });
      after.stream()
          .filter(id -> !before.contains(id))
          .map(editHolders)
          .forEach(holders -> holders.add(identifier));
      if (change.hasIdentityChange()) {
        separatedIds.addAll(after.stream().filter(id -> editHolders.apply(id).size() > 1).toList());
      }
      byte[] patientKey = Keys.encode(identifier.getSourceId(), identifier.getPatientId());
      SourcePatient.Builder written = patient.toBuilder().setChangedAt(replaced.getChangedAt());
      if (engineVersion >= 3 && !removeTimes(patient).equals(removeTimes(replaced))) {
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
    changed.values().removeIf(holders -> engineVersion < 4 && holders.size() > MAX_HOLDER_COUNT);
    changed.forEach((strongId, holders) -> {
      byte[] key = Keys.encode(strongId);
      StrongIdHolders stored = engineVersion < 4 ? null : strongIds.get(key, systemTime);
      int omittedCount =
          Math.max(
                  0,
                  (stored == null ? 0 : stored.getOmittedCount())
                      - removedOmittedIds.count(strongId))
              + Math.max(0, holders.size() - MAX_HOLDER_COUNT);
      ByteString value =
          StrongIdHolders.newBuilder()
              .setStrongId(strongId)
              .addAllIdentifiers(Iterables.limit(holders, MAX_HOLDER_COUNT))
              .setOmittedCount(omittedCount)
              .build()
              .toByteString();
      strongIds.put(writer, key, systemTime, value);
      if (holders.stream().map(getHolder).distinct().count() > 1
          || separatedIds.contains(strongId)
          || sharedStrongIds.get(key, systemTime) != null) {
        sharedStrongIds.put(writer, key, systemTime, value);
      }
    });
  }
}
