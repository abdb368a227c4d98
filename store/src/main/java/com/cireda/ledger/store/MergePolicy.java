package com.cireda.ledger.store;

import java.util.Optional;

/**
 * Chooses the sorted runs to merge. RocksDB's universal policy bounds their number, and at that
 * bound it rewrites the newest run after every few flushes. This one bounds the rewrites
 * (journal/compaction.md).
 *
 * @param width how many runs of equal size are merged. Unequal ones must be more.
 */
record MergePolicy(double width) {
  /** The least ratio of a merge's output to its largest input. */
  static final double MIN_GROWTH = 1.7;

  /** The fixed cost of a file, in bytes that cost as much to merge. */
  private static final long RUN_OVERHEAD_BYTES = 64 << 10;

  /** The runs with {@code from <= index < to}. */
  record Merge(int from, int to) {}

  /** Returns the due merge that rewrites the fewest bytes per run that it removes. */
  Optional<Merge> findMerge(long[] runBytes) {
    Optional<Merge> best = Optional.empty();
    long lowestCost = Long.MAX_VALUE;
    for (int from = 0; from < runBytes.length; from++) {
      long totalBytes = runBytes[from] + RUN_OVERHEAD_BYTES;
      long largestBytes = totalBytes;
      for (int last = from + 1; last < runBytes.length; last++) {
        totalBytes += runBytes[last] + RUN_OVERHEAD_BYTES;
        largestBytes = Math.max(largestBytes, runBytes[last] + RUN_OVERHEAD_BYTES);
        double growth = (double) totalBytes / largestBytes;
        if (growth >= MIN_GROWTH
            && growth * (last - from + 1) >= width * width
            && totalBytes / (last - from) < lowestCost) {
          lowestCost = totalBytes / (last - from);
          best = Optional.of(new Merge(from, last + 1));
        }
      }
    }
    return best;
  }
}
