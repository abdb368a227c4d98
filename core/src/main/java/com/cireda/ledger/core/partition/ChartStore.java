package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.catalog.RoutedFacts;
import com.cireda.ledger.core.model.HolderFacts;
import com.cireda.ledger.core.model.RecordUpdate;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.timeline.Timeline;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One partition's charts and record directory. One thread writes; any thread may read. */
final class ChartStore {
  private final int partition;
  private final KeyValueReader reader;
  private final BiConsumer<HolderFacts, ApplyContext> appendListener;

  ChartStore(
      int partition, KeyValueReader reader, BiConsumer<HolderFacts, ApplyContext> appendListener) {
    this.partition = partition;
    this.reader = reader;
    this.appendListener = appendListener;
  }

  /** Writes the facts and the record directory updates of {@code slice}. */
  void applyFacts(Catalog catalog, Slice slice, ApplyContext context) {
    List<HolderFacts> facts =
        slice.getRoutedByCatalog()
            ? catalog.getRoutedFacts(context.systemTime(), partition)
            : slice.getFactsList();
    boolean rulesChanged =
        !slice.getRoutedByCatalog()
            && slice.getFactsRulesActivatedAt() != context.environment().rulesActivatedAt();
    for (HolderFacts group : facts) {
      appendFacts(
          rulesChanged ? RoutedFacts.summarizeAgain(group, context.environment()) : group, context);
    }
    for (RecordUpdate update : slice.getRecordsList()) {
      context
          .writer()
          .put(Table.RECORDS, update.getKey().toByteArray(), update.getHolders().toByteArray());
    }
  }

  void appendFacts(HolderFacts group, ApplyContext context) {
    byte[] suffix = RoutedFacts.encodeChartSuffix(group, context.systemTime());
    context.writer().append(Table.CHARTS, Keys.encode(group.getHolder()), suffix);
    appendListener.accept(group, context);
  }

  byte @Nullable [] getChart(String memberId) {
    return reader.get(Table.CHARTS, Keys.encode(memberId));
  }

  Timeline getTimeline(String memberId) {
    return Timeline.of(getChart(memberId), Long.MAX_VALUE);
  }
}
