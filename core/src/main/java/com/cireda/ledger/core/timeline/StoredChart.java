package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.Chart;
import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.ChartOutline;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.google.common.collect.FluentIterable;
import java.util.List;

/** The whole history of one holder, as serialized {@code Chart} messages in system time order. */
public record StoredChart(List<byte[]> segments) {
  /** Decodes the complete answer to a {@link ChartRead}. */
  public static StoredChart ofRows(List<Row> rows) {
    return new StoredChart(rows.stream().map(Row::value).toList());
  }

  /** Iterates over the blocks up to {@code asOf}, parsing one segment at a time. */
  public Iterable<ChartBlock> parseBlocks(long asOf) {
    return FluentIterable.from(segments)
        .transformAndConcat(segment -> Messages.parse(Chart.parser(), segment).getBlocksList())
        .filter(block -> block.getSystemTime() <= asOf);
  }

  static List<ChartOutline.Block> listBlocks(byte[] segment) {
    return Messages.parseAliased(ChartOutline.parser(), segment).getBlocksList();
  }
}
