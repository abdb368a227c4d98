package com.cireda.ledger.engine.apply;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** The threads, storage and transport of one {@link SliceQueue}. Thread-safe. */
public interface ReplicaHost {
  /** The writes of one slice. Dropping it discards them. */
  interface Transaction extends KeyValueWriter {
    boolean canCommitWithoutWaiting(Position position);

    void commit(Position position);
  }

  enum Priority {
    /** A request waits for the work. */
    URGENT,
    BACKGROUND
  }

  Transaction beginTransaction();

  /** Runs {@code work} later, on a thread that may wait for the disk. */
  void runOnWorker(Priority priority, Runnable work);

  /** Passes the rows of a decided sync, which may not be committed yet, to its gateway. */
  void publishSyncRows(SliceTask task, List<byte[]> rows);

  /** Sends the rows that a worker has published. The adding thread sends its own once per round. */
  default void flushSyncRows() {}

  /** Reads other partitions as of {@code index}, however long they take to reach it. */
  CompletionStage<List<List<Row>>> readImports(long index, List<Read> reads);

  /** Called after a queued slice was committed. */
  void reportProgress();

  /** Called if a slice cannot be applied. The queue never skips it, and applies nothing more. */
  void reportFailure(Throwable cause);
}
