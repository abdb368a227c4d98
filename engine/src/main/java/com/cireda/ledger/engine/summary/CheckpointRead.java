package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartCheckpoint;
import java.util.Arrays;
import java.util.List;

/** Reads a member's checkpoint and the blocks after it or, without a usable one, {@code whole}. */
public record CheckpointRead(ChartRead whole) implements Read {
  private static final byte[] CHECKPOINT_KEY = Keys.encode("checkpoint");
  private static final int MAX_LATER_BYTES = 512 << 10;

  /** A chart with a lower estimate has too few records for a checkpoint. */
  private static final int MIN_HEAP_BYTES = 128 << 10;

  @Override
  public int partition() {
    return whole.partition();
  }

  @Override
  public List<Row> execute(KeyValueReader reader) {
    ChartHandle chart = ChartHandle.open(reader, whole.holder(), whole.asOf());
    byte[] checkpoint =
        chart.estimateHeapBytes() < MIN_HEAP_BYTES
            ? null
            : reader.get(Table.CHART_CHECKPOINTS, Keys.encode(whole.holder()));
    if (checkpoint != null) {
      long checkpointTime =
          WireReader.findVarint(
              WireReader.findBytes(ByteSpan.of(checkpoint), ChartCheckpoint.RECORDS_FIELD_NUMBER),
              ChartBlock.SYSTEM_TIME_FIELD_NUMBER);
      byte[] later =
          checkpointTime > whole.asOf()
              ? null
              : chart.copyBlocksAfter(checkpointTime, MAX_LATER_BYTES);
      if (later != null) {
        return List.of(new Row(CHECKPOINT_KEY, checkpoint), new Row(Keys.FIRST, later));
      }
    }
    return whole.loadRows(chart);
  }

  /** Otherwise {@code answer} is that of {@code whole}. */
  public static boolean hasCheckpoint(List<Row> answer) {
    return Arrays.equals(answer.getFirst().key(), CHECKPOINT_KEY);
  }
}
