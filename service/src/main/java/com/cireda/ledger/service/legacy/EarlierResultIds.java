package com.cireda.ledger.service.legacy;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Importers up to 0.4.0 keyed an undated OBX by the time of its message, and a placeholder code
 * without its test's name. A row for such a result replaces the record with that earlier id.
 */
public final class EarlierResultIds {
  /** How long such an importer may outlast the nodes' upgrade. Later rows read no chart. */
  private static final long MAX_IMPORTER_LAG_MICROS = TimeUnit.DAYS.toMicros(30);

  private static final Pattern PLACEHOLDER_ID =
      Pattern.compile("(OBX/.*):([0-9a-f]{8})(/[^/#]*)(?:#\\d+)?");

  private EarlierResultIds() {}

  /**
   * Returns the retraction of each record that one of {@code rows}, which have been filed,
   * replaces.
   */
  public static List<Fact> listRetractions(
      List<Fact> rows, EarlierReleases releases, RecordEntries entries, Proposal proposal) {
    List<Fact> retractions =
        rows.stream()
            .filter(row ->
                row.getFiling().hasEarlierReading()
                    && row.getRecordId().startsWith("OBX/")
                    && releases.hasEarlierReaders()
                    && releases.predatesReaders(getTime(row) - MAX_IMPORTER_LAG_MICROS)
                    && !RecordLimits.isRefused(row, proposal))
            .flatMap(row ->
                row.getFiling().getEvent().getKind() == RecordEvent.Kind.MEASUREMENT
                    ? streamMeasurements(row, entries)
                    : streamPlaceholders(row, entries))
            .map(stored ->
                Fact.newBuilder()
                    .setSourceId(stored.getSourceId())
                    .setPatientId(stored.getPatientId())
                    .setRecordId(stored.getRecordId())
                    // Below its reissue revision, an undated final would count as a new report.
                    .setRevision(Math.max(stored.getRevision(), stored.getReissueRevision()) + 1)
                    .setStatus(Fact.Status.RETRACTED)
                    .build())
            .distinct()
            .toList();
    entries.loadEntries(retractions.stream().map(Fact::getRecordId).toList());
    return retractions;
  }

  private static Stream<Fact> streamMeasurements(Fact row, RecordEntries entries) {
    String prefix = "OBX/" + row.getPatientId() + "/";
    return streamActive(row, prefix, entries)
        // The earlier id has a time where the present one has a visit or a facility.
        .filter(stored -> stored.getRecordId().substring(prefix.length()).matches("\\d{4}-.*"))
        .filter(stored ->
            stored.getCode().equals(row.getCode())
                && stored.getValue() == row.getValue()
                && stored.getValueText().equals(row.getValueText()));
  }

  private static Stream<Fact> streamPlaceholders(Fact row, RecordEntries entries) {
    Matcher id = PLACEHOLDER_ID.matcher(row.getRecordId());
    if (!id.matches()) {
      return Stream.empty();
    }
    String earlierId = id.group(1) + id.group(3);
    return streamActive(row, earlierId, entries)
        .filter(stored -> stored.getRecordId().substring(earlierId.length()).matches("([#~].*)?"))
        .filter(stored -> stored.getRevision() <= row.getRevision())
        .filter(stored -> hasName(stored, id.group(2)));
  }

  /** Streams the active records under {@code prefix} with the patient and time of {@code row}. */
  private static Stream<Fact> streamActive(Fact row, String prefix, RecordEntries entries) {
    return entries.readPrefix(new RecordKey(row.getSourceId(), row.getPatientId(), prefix)).stream()
        .collect(
            Collectors.toMap(
                Fact::getRecordId,
                fact -> fact,
                BinaryOperator.maxBy(Comparator.comparingLong(Fact::getRevision)),
                LinkedHashMap::new))
        .values()
        .stream()
        .filter(stored -> FactContents.isActive(stored) && stored.getValidFrom() == getTime(row));
  }

  /** Whether a code or the display of {@code stored} has the hash that a present id contains. */
  private static boolean hasName(Fact stored, String hash) {
    return Stream.concat(
            Stream.of(stored.getCode(), stored.getDisplay()),
            stored.getOtherCodingsList().stream().map(Coding::getCode))
        .map(name -> Hashing.murmur3_32_fixed().hashUnencodedChars(name.toUpperCase(Locale.ROOT)))
        .anyMatch(nameHash -> nameHash.toString().equals(hash));
  }

  /** A deletion states its time only in its instance. */
  private static long getTime(Fact row) {
    return FactContents.isActive(row)
        ? row.getValidFrom()
        : row.getFiling().getInstance().getTime();
  }
}
