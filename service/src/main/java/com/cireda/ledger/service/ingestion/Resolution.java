package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.identity.DeathResolution;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A steward's answer to a quarantine item.
 *
 * @param choice what happens to the readings of {@code readingIds}; the others get the opposite.
 *     Null keeps whatever is effective, and is the only value for an item that is no dispute.
 * @param readingIds empty for all readings
 * @param vitalStatus null unless the item disputes a recorded death
 */
public record Resolution(
    String reason,
    @Nullable Choice choice,
    List<String> readingIds,
    @Nullable DeathResolution vitalStatus) {
  public Resolution(String reason, @Nullable Choice choice, List<String> readingIds) {
    this(reason, choice, readingIds, null);
  }

  /** Whether a reading stays effective. */
  public enum Choice {
    KEEP,
    WITHDRAW
  }

  /** Returns the text that the item and the audit log keep. */
  String formatText() {
    String stated =
        vitalStatus == null
            ? reason
            : reason + " [" + vitalStatus.name().toLowerCase(Locale.ROOT) + "]";
    return choice == null
        ? stated
        : Stream.concat(Stream.of(choice.name().toLowerCase(Locale.ROOT)), readingIds.stream())
            .collect(Collectors.joining(" ", stated + " [", "]"));
  }

  /**
   * Returns the retractions, by {@code actor}, of the readings of {@code item} that do not stay.
   */
  List<Fact> listRetractions(
      Snapshot snapshot, String sourceId, QuarantineItem item, String actor) {
    if (choice == null) {
      requireOneHolder(snapshot, sourceId, item);
      return List.of();
    }
    if (item.getDisputedRecordIdsCount() == 0) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST,
          "choice must be omitted, because item '"
              + item.getQuarantineId()
              + "' disputes no saved record");
    }
    List<DisputedReading> readings = DisputedReading.readReadings(snapshot, sourceId, item);
    List<String> currentIds = readings.stream().map(DisputedReading::readingId).toList();
    Set<String> selectedIds = Set.copyOf(readingIds.isEmpty() ? currentIds : readingIds);
    if (!Set.copyOf(currentIds).containsAll(selectedIds)
        || (choice == Choice.WITHDRAW && readingIds.isEmpty() && readings.size() > 1)) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST,
          "readingIds must select from the current readings of item '"
              + item.getQuarantineId()
              + "': "
              + currentIds);
    }
    return readings.stream()
        .filter(reading -> selectedIds.contains(reading.readingId()) == (choice == Choice.WITHDRAW))
        .flatMap(reading -> reading.facts().stream())
        .map(fact -> UnorderedRows.createRetraction(fact, item.getQuarantineId(), actor))
        .toList();
  }

  /** Keeping a record for two people is rarely right, so it is no default. */
  private static void requireOneHolder(Snapshot snapshot, String sourceId, QuarantineItem item) {
    if (item.getDisputedRecordIdsCount() > 0
        && DisputedReading.readReadings(snapshot, sourceId, item).stream()
                .map(reading -> snapshot.getHolder(sourceId, reading.getPatientId()))
                .distinct()
                .count()
            > 1) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST,
          "choice is required, because the readings of item '"
              + item.getQuarantineId()
              + "' belong to several patients; keep or withdraw some with readingIds, or keep all");
    }
  }
}
