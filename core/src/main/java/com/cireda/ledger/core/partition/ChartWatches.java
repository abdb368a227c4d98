package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.WireReader;
import com.cireda.ledger.core.storage.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * An upper bound on the last change of each chart that a sync has asked for, by which a gateway
 * validates its cached summary. No stored row depends on it. Thread-safe.
 */
public final class ChartWatches {
  private static final int MAX_MEMBER_COUNT = 20_000;

  private final SequencedMap<String, Long> changeTimes =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long lastChangeTime;

  /** Must see every append to a chart of this partition. */
  synchronized void recordChange(String holder, long systemTime) {
    lastChangeTime = Math.max(lastChangeTime, systemTime);
    changeTimes.computeIfPresent(holder, (_, bound) -> Math.max(bound, systemTime));
  }

  /**
   * Returns the bound. Every change of the chart up to {@code appliedTime} must have been applied.
   */
  public synchronized long watchChart(String memberId, long appliedTime) {
    long bound = changeTimes.computeIfAbsent(memberId, _ -> Math.max(appliedTime, lastChangeTime));
    if (changeTimes.size() > MAX_MEMBER_COUNT) {
      changeTimes.pollFirstEntry();
    }
    return bound;
  }

  /** Returns {@code rows} and, if {@code slice} asks for it, a row with each member's bound. */
  List<byte[]> addChangeRow(List<byte[]> rows, SyncSlice slice, long systemTime) {
    if (!slice.reportsChartChanges) {
      return rows;
    }
    var row = new WireWriter(Long.BYTES * slice.memberSyncs.size());
    for (FlatMemberSync sync : slice.memberSyncs) {
      row.appendVarint(
          Math.min(systemTime, watchChart(Keys.decodeId(sync.memberKey()), systemTime)));
    }
    var extended = new ArrayList<>(rows);
    extended.add(row.toByteArray());
    return extended;
  }

  /** Reads the bound of the member at {@code rowIndex} of a slice from its last pushed row. */
  public static long readChangeTime(byte[] changeRow, int rowIndex) {
    var input = new WireReader(ByteSpan.of(changeRow));
    for (int index = 0; index < rowIndex; index++) {
      var _ = input.readVarint();
    }
    return input.readVarint();
  }
}
