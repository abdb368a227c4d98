package com.cireda.ledger.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.catalog.Environments;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.model.SourceProgress;
import com.cireda.ledger.core.rules.RuleBundles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EnvironmentHistoryTest {
  private static final int SOURCE_COUNT = 3;
  private static final int CHANGE_COUNT = 30;
  private static final long CHANGE_INTERVAL_MICROS = 10;

  @Test
  void restartedCatalogReadsEachEarlierPeriodOnce() {
    var store = new InMemoryStore();
    var original = new Catalog(store, new Position(0, 0), 1, RuleBundles::compile);
    for (int index = 1; index <= CHANGE_COUNT; index++) {
      var position = new Position(index, index * CHANGE_INTERVAL_MICROS);
      original.applyChange(position.systemTime(), createChange(index), store);
      store.commit();
      original.advancePosition(position);
    }
    Environments restarted =
        new Catalog(store, original.getPosition(), 1, RuleBundles::compile).getEnvironments();
    var times =
        new ArrayList<>(LongStream.range(0, original.getPosition().systemTime()).boxed().toList());
    Collections.shuffle(times, new Random(1));
    long initialReadCount = store.getReadCount();

    for (long time : times) {
      assertThat(restarted.get(time).sources())
          .as("sources at %d", time)
          .isEqualTo(original.getEnvironments().get(time).sources());
    }

    long readsPerPeriod = 3 + 2 * SOURCE_COUNT;
    assertThat(store.getReadCount() - initialReadCount).isEqualTo(CHANGE_COUNT * readsPerPeriod);
  }

  /** Registers the sources, then raises their watermarks in turn. */
  private static CatalogChange createChange(int index) {
    String sourceId = "source-" + index % SOURCE_COUNT;
    var change = CatalogChange.newBuilder();
    if (index <= SOURCE_COUNT) {
      change.setSource(Source.newBuilder().setSourceId(sourceId));
    } else {
      change.setProgress(SourceProgress.newBuilder().setSourceId(sourceId).setWatermark(index));
    }
    return change.build();
  }
}
