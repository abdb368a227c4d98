package com.cireda.ledger.server.replica;

import com.cireda.ledger.core.rules.RuleBundle;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * What all replicas of a node share.
 *
 * @param executor runs the partitions that have entries to apply
 */
public record ApplyContext(
    int partitionCount,
    Function<String, RuleBundle> ruleCompiler,
    Executor executor,
    ImportReader importReader) {

  /** Reads other partitions, as {@link com.cireda.ledger.core.service.Cluster#readRows} does. */
  @FunctionalInterface
  public interface ImportReader {
    List<List<Row>> readRows(long index, List<? extends Read> reads);
  }
}
