package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.api.QuarantineItem;
import com.google.common.cache.CacheBuilder;
import java.util.Map;

/**
 * Equal records of one file may be a bill and its rebill, so each needs its own quarantine item.
 * Thread-safe.
 */
final class RepeatCounter {
  private static final int DIGEST_COUNT_MAX = 100_000;

  private final Map<String, Integer> assignedCounts;
  private final Map<String, Integer> savedCounts;

  /** Continues from the result of {@link #getSavedCounts}. */
  RepeatCounter(Map<String, Integer> initialCounts) {
    assignedCounts = copyBounded(initialCounts);
    savedCounts = copyBounded(initialCounts);
  }

  /** Call once for each item, after its first error. */
  LoadItem distinguishRepeat(LoadItem item) {
    if (!item.hasErrors() || item.assignedId() != null) {
      return item;
    }
    int count = assignedCounts.merge(computeKey(item), 1, Integer::sum);
    QuarantineItem first = item.toQuarantineItem();
    // An item without content is archived under its digest.
    return count == 1 || first.content().isEmpty()
        ? item
        : item.withAssignedId(first.quarantineId() + "-copy-" + count);
  }

  void addSavedItem(LoadItem item) {
    if (item.hasErrors()) {
      savedCounts.merge(computeKey(item), 1, Integer::sum);
    }
  }

  Map<String, Integer> getSavedCounts() {
    return Map.copyOf(savedCounts);
  }

  private static String computeKey(LoadItem item) {
    return LoadItem.computeDigest(item.file() + '\n' + item.record().content().get());
  }

  private static Map<String, Integer> copyBounded(Map<String, Integer> counts) {
    Map<String, Integer> copy =
        CacheBuilder.newBuilder().maximumSize(DIGEST_COUNT_MAX).<String, Integer>build().asMap();
    copy.putAll(counts);
    return copy;
  }
}
