package com.cireda.ledger.engine.partition;

import com.cireda.ledger.engine.actions.SyncSlice;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.summary.EncodedChart;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The charts that a replica pushes with the rows of a sync's slice. They follow those rows, one per
 * member, and an empty one leaves it to the gateway to read that chart.
 */
public final class ChartRows {
  /** Pushed rows reserve no memory at their gateway. */
  private static final int MAX_PUSHED_BYTES = 128 << 10;

  private static final byte[] NO_CHART = new byte[0];

  private ChartRows() {}

  /** Whether the sync at {@code systemTime} issued a package with {@code event}. */
  public static boolean needsChart(FlatEvent event, long systemTime) {
    return event.hasPackage() && event.systemTime() == systemTime;
  }

  /** Whether {@link #appendCharts} would look for one. */
  public static boolean needsCharts(SyncSlice slice, long systemTime, List<byte[]> rows) {
    for (int index = 0; slice.reportsChartChanges && index < slice.memberSyncs.size(); index++) {
      if (needsChart(FlatEvent.of(rows.get(index)), systemTime)) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code rows} and the charts that {@code finder} has for the ids of their members. */
  public static List<byte[]> appendCharts(
      SyncSlice slice,
      long systemTime,
      List<byte[]> rows,
      Function<String, @Nullable EncodedChart> finder) {
    var extended = new ArrayList<byte[]>(rows.size() + slice.memberSyncs.size());
    extended.addAll(rows);
    int byteCount = 0;
    for (int index = 0; index < slice.memberSyncs.size(); index++) {
      EncodedChart chart =
          byteCount < MAX_PUSHED_BYTES && needsChart(FlatEvent.of(rows.get(index)), systemTime)
              ? finder.apply(Keys.decodeId(slice.memberSyncs.get(index).memberKey()))
              : null;
      extended.add(chart == null ? NO_CHART : chart.toRow());
      byteCount += extended.getLast().length;
    }
    return extended;
  }

  /**
   * Returns the pushed chart of the member at {@code rowIndex} of a slice, if any.
   *
   * @param appliedRowCount the number of rows that applying the slice returns
   */
  public static @Nullable EncodedChart findChart(
      List<byte[]> rows, int appliedRowCount, int rowIndex) {
    byte[] row = rows.size() > appliedRowCount ? rows.get(appliedRowCount + rowIndex) : NO_CHART;
    return row.length == 0 ? null : EncodedChart.ofRow(ByteSpan.of(row));
  }
}
