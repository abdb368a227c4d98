package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Instruction;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an import has saved so far. Counts include records that the ledger already had. */
public final class LoadCounts {
  long recordCount;
  long factCount;
  long retractionCount;
  long enrolledCount;
  long identityChangeCount;
  long quarantinedCount;

  /** Whether the same import was completed before. */
  boolean isRepeat;

  /** Why the cluster itself first quarantined a row. */
  @Nullable String firstClusterCause;

  private @Nullable Instant watermark;
  private final Map<String, Long> unsupportedCounts = new TreeMap<>();
  private final Map<String, Long> warningCounts = new TreeMap<>();

  void addClusterCauses(List<String> causes) {
    if (firstClusterCause == null && !causes.isEmpty()) {
      firstClusterCause = causes.getFirst();
    }
  }

  void addItem(LoadItem item) {
    if (!item.hasErrors() && !item.listInstructions(Instruction.SkippedLine.class).isEmpty()) {
      return;
    }
    recordCount++;
    quarantinedCount += item.hasErrors() ? 1 : 0;
    for (Observation observation : item.translation().getObservations()) {
      if (observation.status() == null) {
        factCount++;
      } else if (observation.prefix() == null) {
        // Most prefix retractions accompany a new version and withdraw nothing.
        retractionCount++;
      }
    }
    for (Instruction.Watermark stated : item.listInstructions(Instruction.Watermark.class)) {
      if (watermark == null || stated.time().isAfter(watermark)) {
        watermark = stated.time();
      }
    }
    item.listInstructions(Instruction.Unsupported.class)
        .forEach(unsupported -> unsupportedCounts.merge(unsupported.type(), 1L, Long::sum));
    item.listInstructions(Instruction.Warning.class)
        .forEach(warning -> warningCounts.merge(warning.text(), 1L, Long::sum));
  }

  /** Returns the highest watermark that a record stated. */
  public Optional<Instant> findWatermark() {
    return Optional.ofNullable(watermark);
  }

  public boolean isRepeat() {
    return isRepeat;
  }

  public long getFactCount() {
    return factCount;
  }

  public long getQuarantinedCount() {
    return quarantinedCount;
  }

  public String formatTotals() {
    return String.format(
        Locale.ROOT,
        "%d records: %d facts, %d retractions, %d members enrolled, %d identity changes, %d quarantined",
        recordCount,
        factCount,
        retractionCount,
        enrolledCount,
        identityChangeCount,
        quarantinedCount);
  }

  /** Returns one line per unsupported type and per warning. */
  public List<String> formatNotes() {
    return Stream.concat(
            unsupportedCounts.entrySet().stream()
                .map(entry ->
                    "Unsupported, not imported: " + entry.getValue() + " " + entry.getKey()),
            warningCounts.entrySet().stream()
                .map(entry -> "Warning: " + entry.getValue() + " " + entry.getKey()))
        .toList();
  }
}
