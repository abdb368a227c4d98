package com.cireda.ledger.server.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Spreads the flushes of all stores evenly over each interval of the log's growth. For one thread.
 */
final class FlushSchedule<T> {
  private final long intervalBytes;
  private final Map<T, Long> dueOffsets = new WeakHashMap<>();

  FlushSchedule(long intervalBytes) {
    this.intervalBytes = intervalBytes;
  }

  /**
   * Returns those of {@code stores} that are due at {@code offset}, and schedules their next flush.
   */
  List<T> takeDueStores(List<T> stores, long offset) {
    var dueStores = new ArrayList<T>();
    for (int index = 0; index < stores.size(); index++) {
      T store = stores.get(index);
      long firstOffset = offset + intervalBytes * (index + 1) / stores.size();
      long lateBytes = offset - dueOffsets.computeIfAbsent(store, _ -> firstOffset);
      if (lateBytes >= 0) {
        // Counting from offset would make stores that were late together flush together from now
        // on.
        dueOffsets.put(store, offset + intervalBytes - lateBytes % intervalBytes);
        dueStores.add(store);
      }
    }
    return dueStores;
  }
}
