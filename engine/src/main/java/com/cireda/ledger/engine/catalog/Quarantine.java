package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.SourceProgress;
import com.google.common.collect.FluentIterable;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows that a source could not read. An item is open until it has a resolution. */
public final class Quarantine {
  private final VersionedTable<QuarantineItem> items;

  private final LatentItems latentItems;

  Quarantine(KeyValueReader reader, LatentItems latentItems) {
    this.latentItems = latentItems;
    items = VersionedTable.of(reader, Table.QUARANTINE, QuarantineItem.parser());
  }

  public LatentItems getLatentItems() {
    return latentItems;
  }

  public @Nullable QuarantineItem get(String sourceId, String quarantineId, long asOf) {
    return items.get(Keys.encode(sourceId, quarantineId), asOf);
  }

  public List<QuarantineItem> listOpen(String sourceId, String afterId, long asOf, int limit) {
    return listOpen(sourceId, afterId, asOf, limit, _ -> true);
  }

  public List<QuarantineItem> listOpen(
      String sourceId, String afterId, long asOf, int limit, Predicate<QuarantineItem> filter) {
    byte[] from = Keys.getSuccessor(Keys.encode(sourceId, afterId));
    byte[] to = Keys.getPrefixEnd(Keys.encode(sourceId));
    return items.listValues(
        from,
        to,
        asOf,
        ScanLimit.ofPage(limit),
        item -> item.getResolution().isEmpty() && filter.test(item));
  }

  /** Iterates over the open and resolved items whose id starts with {@code idPrefix}. */
  public Iterable<QuarantineItem> scanItems(String sourceId, String idPrefix, long asOf) {
    byte[] terminated = Keys.encode(sourceId, idPrefix);
    byte[] start = Arrays.copyOf(terminated, terminated.length - 1);
    return FluentIterable.from(items.scanRows(start, Keys.getPrefixEnd(start)))
        .transformAndConcat(
            row -> Stream.ofNullable(items.decodeValue(row.key(), row.value(), asOf)).toList());
  }

  /**
   * Returns when the item, which must exist at {@code asOf}, was resolved, or else {@code asOf}.
   */
  public long findResolutionTime(String sourceId, String quarantineId, long asOf) {
    return items
        .streamVersions(Keys.encode(sourceId, quarantineId), asOf)
        .limit(1)
        .filter(version -> !Objects.requireNonNull(version.value()).getResolution().isEmpty())
        .mapToLong(VersionedTable.Version::systemTime)
        .findFirst()
        .orElse(asOf);
  }

  /** Whether the item, while it is open, may concern any patient of its source. */
  public static boolean holdsWatermark(QuarantineItem item) {
    return item.getPatientIdsCount() == 0 || item.getHoldsWatermark();
  }

  /** Returns {@code source} with its updated counts. */
  Source openItem(Source source, QuarantineItem item, long systemTime, KeyValueWriter writer) {
    var progress =
        SourceProgress.newBuilder().setSourceId(source.getSourceId()).addQuarantined(item);
    Source.Builder updated = source.toBuilder();
    applyProgress(progress.build(), updated, systemTime, writer);
    return updated.build();
  }

  /** Opens and resolves items, and updates the counts of {@code source}. */
  void applyProgress(
      SourceProgress progress, Source.Builder source, long systemTime, KeyValueWriter writer) {
    String sourceId = progress.getSourceId();
    var changed = new LinkedHashMap<String, QuarantineItem>();
    for (QuarantineItem item : progress.getQuarantinedList()) {
      if (get(sourceId, item.getQuarantineId(), systemTime) == null) {
        var opened = item.toBuilder().setSystemTime(systemTime).clearResolution().build();
        changed.putIfAbsent(item.getQuarantineId(), opened);
      }
    }
    changed.values().forEach(item -> addToCounts(source, item, 1));
    for (String id : progress.getResolvedIdsList()) {
      QuarantineItem item =
          changed.containsKey(id) ? changed.get(id) : get(sourceId, id, systemTime);
      if (item != null && item.getResolution().isEmpty()) {
        changed.put(id, item.toBuilder().setResolution(progress.getResolution()).build());
        addToCounts(source, item, -1);
      }
    }
    changed.forEach((id, item) ->
        items.put(writer, Keys.encode(sourceId, id), systemTime, item.toByteString()));
  }

  private static void addToCounts(Source.Builder source, QuarantineItem item, int change) {
    source.setQuarantinedCount(source.getQuarantinedCount() + change);
    if (!holdsWatermark(item)) {
      source.setAttributedCount(source.getAttributedCount() + change);
    }
  }
}
