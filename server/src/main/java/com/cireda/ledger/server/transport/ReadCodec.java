package com.cireda.ledger.server.transport;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.chart.MovedFactsRead;
import com.cireda.ledger.engine.evaluation.InheritanceRead;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.summary.EncodedChartRead;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.engine.timeline.LegacyPageRead;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.server.transport.wire.ReadBatch;
import com.cireda.ledger.server.transport.wire.ReadResults;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Converts partition reads and their rows to and from the wire format. */
public final class ReadCodec {
  private static final Map<Integer, Table> TABLES_BY_ID =
      Arrays.stream(Table.values())
          .collect(Collectors.toUnmodifiableMap(table -> (int) table.getId(), table -> table));

  private ReadCodec() {}

  /** {@code applied} is the last entry that the sending node has applied. */
  public static ReadBatch encodeReads(long index, List<? extends Read> reads, Position applied) {
    var batch =
        ReadBatch.newBuilder()
            .setIndex(index)
            .setAppliedIndex(applied.index())
            .setAppliedTime(applied.systemTime());
    reads.forEach(read -> batch.addItems(encodeRead(read)));
    return batch.build();
  }

  private static ReadBatch.Item.Builder encodeRead(Read read) {
    var item = ReadBatch.Item.newBuilder().setPartition(read.partition());
    return switch (read) {
      case Read.Get get -> item.setTableId(get.table().getId()).setKey(unsafeWrap(get.key()));
      case Read.Scan scan ->
          item.setTableId(scan.table().getId())
              .setKey(unsafeWrap(scan.from()))
              .setEndKey(unsafeWrap(scan.to()))
              .setLimit(scan.limit().rowCount())
              .setMaxBytes(scan.limit().byteCount())
              .setReverse(scan.reverse());
      case Read.Truncated truncated ->
          encodeRead(truncated.read()).setMaxValueBytes(truncated.maxValueBytes());
      case ChartRead chart ->
          item.setChartHolder(chart.holder())
              .setMaxBytes(chart.maxHeapBytes())
              .setAsOf(chart.asOf());
      case EncodedChartRead chart ->
          item.setChartHolder(chart.memberId()).setAsOf(chart.asOf()).setEncodesChart(true);
      case LegacyPageRead page ->
          item.setChartHolder(page.holder()).setLegacyPageNumber(page.pageNumber());
      case MovedFactsRead moved ->
          item.setMovedFacts(
              ReadBatch.Inheritance.newBuilder()
                  .setSource(moved.source().toByteString())
                  .setSystemTime(moved.systemTime())
                  .setEngineVersion(moved.engineVersion()));
      case InheritanceRead inheritance ->
          item.setInheritance(
              ReadBatch.Inheritance.newBuilder()
                  .setSource(inheritance.source().toByteString())
                  .setMemberId(inheritance.memberId())
                  .setSystemTime(inheritance.systemTime())
                  .setEngineVersion(inheritance.engineVersion()));
      default -> throw new IllegalArgumentException("no wire format for " + read.getClass());
    };
  }

  public static List<Read> decodeReads(ReadBatch batch) {
    return batch.getItemsList().stream()
        .map(item ->
            item.hasMaxValueBytes()
                ? new Read.Truncated(decodeRead(item), item.getMaxValueBytes())
                : decodeRead(item))
        .toList();
  }

  private static Read decodeRead(ReadBatch.Item item) {
    if (item.hasLegacyPageNumber()) {
      return new LegacyPageRead(
          item.getPartition(), item.getChartHolder(), item.getLegacyPageNumber());
    }
    if (item.hasMovedFacts()) {
      return new MovedFactsRead(
          item.getPartition(),
          Messages.parse(MemberUpdate.Import.parser(), item.getMovedFacts().getSource()),
          item.getMovedFacts().getSystemTime(),
          item.getMovedFacts().getEngineVersion());
    }
    if (item.hasChartHolder()) {
      return item.getEncodesChart()
          ? new EncodedChartRead(item.getPartition(), item.getChartHolder(), item.getAsOf())
          : new ChartRead(
              item.getPartition(), item.getChartHolder(), item.getMaxBytes(), item.getAsOf());
    }
    if (item.hasInheritance()) {
      ReadBatch.Inheritance inheritance = item.getInheritance();
      return new InheritanceRead(
          item.getPartition(),
          Messages.parse(MemberUpdate.Import.parser(), inheritance.getSource()),
          inheritance.getMemberId(),
          inheritance.getSystemTime(),
          inheritance.getEngineVersion());
    }
    Table table = Objects.requireNonNull(TABLES_BY_ID.get(item.getTableId()), "unknown table id");
    byte[] key = item.getKey().toByteArray();
    if (item.hasEndKey()) {
      return new Read.Scan(
          item.getPartition(),
          table,
          key,
          item.getEndKey().toByteArray(),
          new ScanLimit(item.getLimit(), item.getMaxBytes()),
          item.getReverse());
    }
    return new Read.Get(item.getPartition(), table, key);
  }

  public static byte[] encodeResults(List<List<Row>> results) {
    var encoded = ReadResults.newBuilder();
    for (List<Row> rows : results) {
      var encodedRows = ReadResults.Rows.newBuilder();
      for (Row row : rows) {
        encodedRows.addKeys(unsafeWrap(row.key())).addValues(unsafeWrap(row.value()));
      }
      encoded.addResults(encodedRows);
    }
    return encoded.build().toByteArray();
  }

  public static List<List<Row>> decodeResults(byte[] encoded) throws IOException {
    var results = new ArrayList<List<Row>>();
    for (ReadResults.Rows encodedRows : ReadResults.parseFrom(encoded).getResultsList()) {
      var rows = new ArrayList<Row>(encodedRows.getKeysCount());
      for (int i = 0; i < encodedRows.getKeysCount(); i++) {
        rows.add(
            new Row(encodedRows.getKeys(i).toByteArray(), encodedRows.getValues(i).toByteArray()));
      }
      results.add(rows);
    }
    return results;
  }
}
