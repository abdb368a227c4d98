package com.cireda.ledger.engine.partition;

import com.cireda.ledger.engine.chart.ComparedFacts;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.event.FlatRecommendation;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.member.Heads;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.RecommendationVersion;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Observes the writes of one slice, and fills {@link RecentRows} for the members with a cached
 * head.
 */
final class RecentRowLoader implements KeyValueWriter {
  private record Replaced(VersionId id, boolean isWithdrawn, long evaluatedAt) {}

  private final KeyValueReader reader;
  private final KeyValueWriter writer;
  private final Heads heads;
  private final RecentRows recentRows;
  private final List<Replaced> replacedVersions = new ArrayList<>();
  private boolean hasChangedChart;

  RecentRowLoader(
      KeyValueReader reader, KeyValueWriter writer, Heads heads, RecentRows recentRows) {
    this.reader = reader;
    this.writer = writer;
    this.heads = heads;
    this.recentRows = recentRows;
  }

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    writer.put(table, key, value);
    hasChangedChart |= table == Table.CHARTS || table == Table.PROFILES;
    if (table == Table.VERSIONS || table == Table.WITHDRAWALS) {
      recordChange(key, value, table == Table.WITHDRAWALS);
    }
  }

  @Override
  public void append(Table table, byte[] key, byte[] suffix) {
    writer.append(table, key, suffix);
    hasChangedChart |= table == Table.CHARTS || table == Table.LEGACY_CHARTS;
  }

  @Override
  public void delete(Table table, byte[] key) {
    writer.delete(table, key);
  }

  /** Call it after the slice's last write. */
  void loadReplacedVersions(ApplyContext context) {
    for (Replaced replaced : replacedVersions) {
      byte[] key = replaced.id().encodeKey();
      byte[] cached = recentRows.findRow(key);
      byte[] row = cached != null ? cached : reader.get(Table.VERSIONS, key);
      if (row != null && row.length <= RecentRows.MAX_ROW_BYTES) {
        recentRows.putRow(key, row);
        // The reader does not show this slice's writes.
        String memberId = replaced.id().memberId();
        if (replaced.isWithdrawn() && !hasChangedChart && !context.isSuspended(memberId)) {
          try {
            loadComparedFacts(
                replaced, Messages.parse(RecommendationVersion.parser(), row), context);
          } catch (RuntimeException | StackOverflowError | AssertionError _) {
            // No result depends on this cache. The gateway then reads the facts itself.
          }
        }
      }
    }
  }

  /** The head still has the state from before the evaluation that writes {@code versionKey}. */
  private void recordChange(byte[] versionKey, byte[] value, boolean isWithdrawal) {
    byte[] memberKey = Arrays.copyOf(versionKey, Bytes.indexOf(versionKey, (byte) 0) + 1);
    Heads.Head head = heads.findHead(memberKey);
    FlatState state = head == null ? null : head.latest().state();
    if (state == null) {
      return;
    }
    if (!isWithdrawal) {
      recentRows.putRow(versionKey, value);
    }
    int index =
        state.findIndex(
            Keys.decodeId(
                Arrays.copyOfRange(versionKey, memberKey.length, versionKey.length - Long.BYTES)));
    FlatRecommendation previous = index < 0 ? null : state.recommendations().get(index);
    if (previous != null && previous.withdrawal() == null) {
      var id = new VersionId(Keys.decodeId(memberKey), previous.ruleId(), previous.version());
      replacedVersions.add(new Replaced(id, isWithdrawal, state.parseEvaluation().getSystemTime()));
    }
  }

  private void loadComparedFacts(
      Replaced replaced, RecommendationVersion version, ApplyContext context) {
    ChartHandle chart = ChartHandle.open(reader, version.getMemberId());
    if (chart.estimateHeapBytes() <= ChartMemory.SMALL_CHART_HEAP_BYTES) {
      var facts =
          ComparedFacts.listFacts(
              chart.loadChart(),
              version,
              replaced.evaluatedAt(),
              context.systemTime(),
              context.environment());
      recentRows.putRow(
          RecentRows.encodeWithdrawalKey(replaced.id(), context.systemTime()),
          ChartBlock.newBuilder().addAllFacts(facts).build().toByteArray());
    }
  }
}
