package com.cireda.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.HistoryVisitor.Step;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecentHistoryScanTest {
  private final Random random = new Random(1);
  private final Map<String, List<Long>> expectedTimesById = new HashMap<>();

  @Test
  void visitsEachIdFromItsLatestRowAcrossFlushesAndMerges(@TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("store");
    try (var engine = new StorageEngine(64 << 20, 1, () -> {}, directory)) {
      engine.createStore(path).close();
      for (int round = 0; round < 6; round++) {
        try (Store store = engine.openStore(path)) {
          assertThat(readTimes(store, Step.NEXT_ROW)).isEqualTo(expectedTimesById);
          assertThat(readTimes(store, Step.NEXT_ID))
              .hasSameSizeAs(expectedTimesById)
              .allSatisfy((id, times) ->
                  assertThat(times).startsWith(expectedTimesById.get(id).getFirst()));
          assertThat(readTimes(store, Step.STOP)).hasSize(Math.min(round, 1));

          for (int run = 0; run < 7; run++) {
            commitEvents(store);
            assertThat(readTimes(store, Step.NEXT_ROW)).as("with unflushed rows").isEmpty();
            store.flush();
          }
          if (round == 1) {
            store.compact();
          }
          store.runDueMerges();
        }
      }
    }
  }

  private void commitEvents(Store store) {
    for (int count = 0; count < 30; count++) {
      long time = store.getState().position().index() + 1;
      String id = "m" + random.nextInt(120);
      var writes = new WriteSet();
      for (Table table : Table.values()) {
        writes.put(table, Keys.encode(id, time), Keys.encode(time));
      }
      store.commit(new Position(time, time), writes);
      expectedTimesById.computeIfAbsent(id, _ -> new ArrayList<>()).addFirst(time);
    }
  }

  private static Map<String, List<Long>> readTimes(Store store, Step step) {
    var timesById = new HashMap<String, List<Long>>();
    store.visitRecentHistory(
        Table.EVENTS,
        (idKey, value) -> {
          timesById
              .computeIfAbsent(Keys.decodeId(idKey), _ -> new ArrayList<>())
              .add(Keys.decodeNumber(value.get()));
          return step;
        });
    return timesById;
  }
}
