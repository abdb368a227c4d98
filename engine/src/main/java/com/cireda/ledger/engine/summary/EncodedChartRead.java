package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica for the {@link EncodedChart} of a member. The answer has one row, or none if the
 * member is suspended and its chart cannot be derived.
 */
public record EncodedChartRead(int partition, String memberId, long asOf) implements Read {
  /** A store alone lacks the rules and the cache, so the replica answers from its own objects. */
  @Override
  public List<Row> execute(KeyValueReader reader) {
    throw new UnsupportedOperationException("an encoded chart needs the replica's CachedCharts");
  }

  public static List<Row> encodeAnswer(EncodedChart chart) {
    return List.of(new Row(Keys.FIRST, chart.toRow()));
  }

  public static @Nullable EncodedChart decodeAnswer(List<Row> answer) {
    return answer.isEmpty() ? null : EncodedChart.ofRow(ByteSpan.of(answer.getFirst().value()));
  }
}
