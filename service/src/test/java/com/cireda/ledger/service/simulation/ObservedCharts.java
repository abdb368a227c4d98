package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.summary.CachedCharts;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;

/** Computes one member's chart from a simulated replica's store, and records what that took. */
final class ObservedCharts implements KeyValueReader, MemberCache {
  enum Path {
    CACHED,
    EXTENDED,
    CHECKPOINT,
    WHOLE_CHART
  }

  final InMemoryMemberCache entries = new InMemoryMemberCache();
  final Multiset<Path> pathCounts = EnumMultiset.create(Path.class);

  // Of the last chart.
  long segmentBytes;
  long cacheBytes;
  long checkpointBytes;
  private long storeBytes;

  private final Map<Kind, List<Entry>> historyByKind = new EnumMap<>(Kind.class);
  private KeyValueReader store;
  private boolean hasPutChart;
  private byte[] lastRow;

  static EncodedChart deriveChart(ScenarioLedger scenario, String memberId, long systemTime) {
    return new ObservedCharts().readChart(scenario, memberId, systemTime);
  }

  /** Returns the chart as of {@code systemTime}, from a store that has every entry of the log. */
  EncodedChart readChart(ScenarioLedger scenario, String memberId, long systemTime) {
    Snapshot latest =
        new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
            .beginRead(Principal.ROOT, OptionalLong.empty());
    SimulatedReplica replica =
        scenario.cluster.getNodes().getFirst().getReplica(latest.catalog().getPartition(memberId));
    replica.advanceTo(latest.index());
    store = replica.getStore();
    Environment environment = latest.rewindTo(systemTime).getEnvironment();
    var charts = new CachedCharts(this, this, _ -> Long.MAX_VALUE);
    storeBytes = 0;
    cacheBytes = 0;
    segmentBytes = 0;
    checkpointBytes = 0;
    hasPutChart = false;
    EncodedChart chart = charts.findChart(memberId, environment, systemTime);
    if (chart != null) {
      pathCounts.add(
          hasPutChart || !Arrays.equals(chart.toRow(), lastRow) ? Path.EXTENDED : Path.CACHED);
      lastRow = chart.toRow();
      return chart;
    }
    storeBytes = 0;
    chart = charts.deriveChart(memberId, environment, systemTime);
    lastRow = chart.toRow();
    long wholeBytes =
        Row.countValueBytes(ChartHandle.open(store, memberId, systemTime).loadChart().toRows());
    pathCounts.add(
        checkpointBytes > 0 && storeBytes < wholeBytes ? Path.CHECKPOINT : Path.WHOLE_CHART);
    return chart;
  }

  /** Replaces one entry of {@code memberId} with an earlier one, or with none as after damage. */
  void disturbCache(String memberId, Random random) {
    List<Kind> kinds = List.of(Kind.CHART, Kind.CHART_FILTER, Kind.CHART_CHECKPOINT);
    Kind kind = kinds.get(random.nextInt(kinds.size()));
    List<Entry> history = historyByKind.getOrDefault(kind, List.of());
    int index = history.size() - 1 - random.nextInt(8);
    if (index >= 0 && random.nextBoolean()) {
      entries.putEntry(kind, memberId, history.get(index));
    } else {
      removeEntry(kind, memberId);
    }
  }

  void removeEntry(Kind kind, String memberId) {
    entries.putEntry(kind, memberId, new Entry(Long.MAX_VALUE, new byte[0]));
  }

  @Override
  public Entry findEntry(Kind kind, String memberId, long asOf) {
    Entry entry = entries.findEntry(kind, memberId, Math.min(asOf, Long.MAX_VALUE - 1));
    if (entry != null) {
      checkpointBytes += kind == Kind.CHART_CHECKPOINT ? entry.value().length : 0;
      cacheBytes += entry.value().length;
    }
    return entry;
  }

  @Override
  public void putEntry(Kind kind, String memberId, Entry entry) {
    hasPutChart |= kind == Kind.CHART;
    cacheBytes += entry.value().length;
    historyByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(entry);
    entries.putEntry(kind, memberId, entry);
  }

  @Override
  public boolean isEnabled() {
    return true;
  }

  @Override
  public byte[] get(Table table, byte[] key) {
    byte[] value = store.get(table, key);
    storeBytes += value == null ? 0 : value.length;
    segmentBytes += table == Table.CHART_SEGMENTS ? value.length : 0;
    return value;
  }

  @Override
  public List<Row> scan(Table table, byte[] from, byte[] to, ScanLimit limit, boolean reverse) {
    List<Row> rows = store.scan(table, from, to, limit, reverse);
    storeBytes += Row.countValueBytes(rows);
    return rows;
  }
}
