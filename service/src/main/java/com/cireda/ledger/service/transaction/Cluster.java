package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The cluster as one gateway sees it. Calls block, are thread-safe and have bounded waits; they
 * throw {@link LedgerException} with {@code UNAVAILABLE} on a timeout unless stated otherwise.
 */
public interface Cluster {
  /** A committed entry. A void one changed nothing. */
  record Commit(Position position, boolean admitted) {}

  /** Returns this node's catalog, which may lag the log. A rebuild replaces the instance. */
  Catalog getCatalog();

  /**
   * Returns once the entry is committed. Throws {@code UNAVAILABLE} only if the entry can never
   * commit, and {@code OUTCOME_UNKNOWN} if it may have.
   */
  Commit submitProposal(Proposal proposal);

  /**
   * As {@link #submitProposal}, for a proposal without conditions or claims. Throws {@code
   * UNAVAILABLE} if a replacement of the cluster's secret has voided the entry.
   */
  default Position commitUnconditional(Proposal proposal) {
    Commit commit = submitProposal(proposal);
    if (!commit.admitted()) {
      throw new LedgerException(
          LedgerException.Code.UNAVAILABLE, "a replacement of clusterSecret voided the entry");
    }
    return commit.position();
  }

  /** As {@link #submitProposal}, without blocking, and with the rows that replicas push. */
  CompletableFuture<SyncCommit> submitSync(Proposal proposal);

  /** Starts {@code task} on a thread that may call the blocking methods. */
  void startBlockingTask(Runnable task);

  /**
   * Returns an executor like {@link #startBlockingTask}, whose tasks belong to the calling request.
   */
  default Executor createRequestExecutor() {
    return this::startBlockingTask;
  }

  /**
   * Returns the result of {@code computation}, which must not block. For a bulk request it runs at
   * a priority that delays no sync.
   */
  <T> T runBulkComputation(Supplier<T> computation);

  /** Returns a position at or after every entry that was committed before this call. */
  Position commitBarrier();

  /** Whether no replica has served {@code partition} for seconds, although this node is ready. */
  default boolean isHalted(int partition) {
    return false;
  }

  /** Waits until this node's catalog has reached {@code index}. */
  void awaitCatalog(long index);

  /**
   * Waits for the nodes to prepare the rules that were staged at {@code index}. It returns normally
   * on a timeout, since no result depends on it.
   */
  default void awaitPreparedRules(long index) {}

  /**
   * Runs each read on any replica of its partition that has reached {@code index}, and returns the
   * rows in the order of {@code reads}.
   */
  List<List<Row>> readRows(long index, List<? extends Read> reads);

  /**
   * As {@link #readRows}, for an answer of many megabytes. One replica sends it, and it has no
   * timeout while the transfer makes progress.
   */
  default List<Row> readLargeRows(long index, Read read) {
    return readRows(index, List.of(read)).getFirst();
  }

  /**
   * Waits until the calling request may hold {@code byteCount} more serialized bytes, parsed and
   * rendered. The rows that it reads are reserved without this call.
   */
  default void reserveMemory(long byteCount) {}

  /** Frees what the calling request has reserved, once it has dropped those rows. */
  default void releaseMemory() {}
}
