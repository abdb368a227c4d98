package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What all replicas of a node share.
 *
 * @param urgentWorkers apply the slices for which a request waits
 * @param backgroundWorkers apply the other slices that the apply loop cannot decide
 */
public record ApplyContext(
    int partitionCount,
    Function<String, RuleBundle> ruleCompiler,
    Executor urgentWorkers,
    Executor backgroundWorkers,
    SyncRowSink rowSink,
    ImportReader importReader) {

  /**
   * Reads other partitions, as {@link com.cireda.ledger.service.transaction.Cluster#readRows} does.
   */
  @FunctionalInterface
  public interface ImportReader {
    List<List<Row>> readRows(long index, List<? extends Read> reads);

    /** Passes the rows to {@code consumer}, until whose return their memory is reserved. */
    default void importRows(
        long index, List<? extends Read> reads, Consumer<List<List<Row>>> consumer) {
      consumer.accept(readRows(index, reads));
    }
  }
}
