package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.store.CacheStore;
import com.cireda.ledger.store.Store;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What all replicas of a node share.
 *
 * @param urgentWorkers apply the slices for which a request waits
 * @param backgroundWorkers apply the other slices that the apply loop cannot decide
 * @param cacheOpener returns the cache of a partition whose store has just been opened
 */
public record ApplyContext(
    int partitionCount,
    Function<String, RuleBundle> ruleCompiler,
    Executor urgentWorkers,
    Executor backgroundWorkers,
    SyncRowSink rowSink,
    ImportReader importReader,
    Function<Store, MemberCache> cacheOpener,
    ChartWorkers chartWorkers) {
  /** For replicas that keep no {@link MemberCache}. */
  public ApplyContext(
      int partitionCount,
      Function<String, RuleBundle> ruleCompiler,
      Executor urgentWorkers,
      Executor backgroundWorkers,
      SyncRowSink rowSink,
      ImportReader importReader) {
    this(
        partitionCount,
        ruleCompiler,
        urgentWorkers,
        backgroundWorkers,
        rowSink,
        importReader,
        CacheStore::discardCache,
        new ChartWorkers(1));
  }

  /** For stores that are not this node's replicas. */
  public ApplyContext withoutCache() {
    return new ApplyContext(
        partitionCount, ruleCompiler, urgentWorkers, backgroundWorkers, rowSink, importReader);
  }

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
