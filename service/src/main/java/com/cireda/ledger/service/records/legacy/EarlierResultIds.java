package com.cireda.ledger.service.records.legacy;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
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
            .filter(
                row -> mayHaveEarlierId(row, releases) && !RecordLimits.isRefused(row, proposal))
            .flatMap(row ->
                row.getFiling().getEvent().getKind() == RecordEvent.Kind.MEASUREMENT
                    ? streamMeasurements(row, entries)
                    : streamPlaceholders(row, entries))
            .map(stored ->
                Fact.newBuilder()
                    .setSourceId(stored.getSourceId())
                    .setPatientId(stored.getPatientId())
                    .setRecordId(stored.getRecordId())
                    .setRevision(computeRetractionRevision(stored))
                    .setStatus(Fact.Status.RETRACTED)
                    .build())
            .distinct()
            .toList();
    entries.loadEntries(retractions.stream().map(Fact::getRecordId).toList());
    return retractions;
  }

  /**
   * Marks the records of the dated results that {@code rows} send again, which no undated row may
   * replace. Returns the revisions that restore those that one has already replaced.
   */
  public static List<Fact> keepDatedResults(
      List<Fact> rows, EarlierReleases releases, RecordEntries entries) {
    var restored = new ArrayList<Fact>();
    for (Fact row : rows) {
      if (FactContents.isActive(row)
          && mayHaveEarlierId(row, releases)
          && hasTimeInId(row)
          && entries.getStoredEntry(row.getRecordId()).getHoldersCount() > 0) {
        RecordHolders entry = entries.getEntry(row.getRecordId());
        entries.putEntry(row.getRecordId(), entry.toBuilder().setHasStatedTime(true).build());
        long revision = computeRetractionRevision(row);
        // A source's own deletion has a higher rank within its second.
        if (revision % ReusedNumbers.RANK_COUNT == 1
            && RecordEntries.findHighestRevision(entry).orElse(-1) == revision
            && entries.readRevisions(List.of(row.getRecordId())).stream()
                .noneMatch(
                    stored -> stored.getRevision() == revision && FactContents.isActive(stored))) {
          restored.add(
              FactContents.removeFiling(row).toBuilder()
                  .setRevision(revision + 1)
                  .clearReissueRevision()
                  .build());
        }
      }
    }
    return restored;
  }

  private static boolean mayHaveEarlierId(Fact row, EarlierReleases releases) {
    return row.getFiling().hasEarlierReading()
        && row.getRecordId().startsWith("OBX/")
        && releases.hasEarlierReaders()
        && releases.predatesReaders(getTime(row) - MAX_IMPORTER_LAG_MICROS);
  }

  /** The id of an undated result now has a visit or a facility instead. */
  private static boolean hasTimeInId(Fact fact) {
    String prefix = "OBX/" + fact.getPatientId() + "/";
    return fact.getRecordId().startsWith(prefix)
        && fact.getRecordId().substring(prefix.length()).matches("\\d{4}-.*");
  }

  /** Below its reissue revision, an undated final would count as a new report. */
  private static long computeRetractionRevision(Fact fact) {
    return Math.max(fact.getRevision(), fact.getReissueRevision()) + 1;
  }

  private static Stream<Fact> streamMeasurements(Fact row, RecordEntries entries) {
    String prefix = "OBX/" + row.getPatientId() + "/";
    return streamActive(row, prefix, entries)
        .filter(EarlierResultIds::hasTimeInId)
        .filter(stored ->
            stored.getCode().equals(row.getCode())
                && stored.getValue() == row.getValue()
                && stored.getValueText().equals(row.getValueText()))
        .filter(stored -> {
          entries.loadEntries(List.of(stored.getRecordId()));
          return !entries.getEntry(stored.getRecordId()).getHasStatedTime();
        });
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
