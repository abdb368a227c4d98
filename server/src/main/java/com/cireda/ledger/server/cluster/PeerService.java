package com.cireda.ledger.server.cluster;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.replica.LocalReader;
import com.cireda.ledger.server.scrub.Scrubber;
import com.cireda.ledger.server.transport.ReadCodec;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import com.cireda.ledger.server.transport.wire.ReadBatch;
import com.cireda.ledger.server.transport.wire.SyncRowBatch;
import com.cireda.ledger.server.transport.wire.UserToken;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Answers the requests of other nodes, off the I/O thread where they can block. */
public final class PeerService implements AutoCloseable {
  /** Bounds the reads that wait here; the caller retries if it still needs the answer. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

  private static final int FILE_THREAD_COUNT = 4;

  private final LocalReader reader;
  private final Consumer<SyncRowBatch> syncRows;
  private final CheckpointServer checkpoints;
  private final Scrubber scrubber;
  private final Function<UserToken, Credential> authenticator;

  // A checkpoint blocks in native code for a whole flush, which would hold a carrier thread.
  private final ExecutorService fileThreads =
      Executors.newFixedThreadPool(
          FILE_THREAD_COUNT, Thread.ofPlatform().name("checkpoint-", 0).daemon().factory());

  public PeerService(
      LocalReader reader,
      Consumer<SyncRowBatch> syncRows,
      CheckpointServer checkpoints,
      Scrubber scrubber,
      Function<UserToken, Credential> authenticator) {
    this.authenticator = authenticator;
    this.reader = reader;
    this.syncRows = syncRows;
    this.checkpoints = checkpoints;
    this.scrubber = scrubber;
  }

  public CompletableFuture<byte[]> handleRequest(PeerRequest request) {
    return switch (request.getKindCase()) {
      case READ -> runAsync(Thread::startVirtualThread, () -> serveReads(request.getRead()));
      case OPEN_CHECKPOINT_STORE_ID ->
          runAsync(
              fileThreads,
              () -> checkpoints.openCheckpoint(request.getOpenCheckpointStoreId()).toByteArray());
      case READ_CHUNK -> runAsync(fileThreads, () -> checkpoints.readChunk(request.getReadChunk()));
      case CLOSE_CHECKPOINT_ID ->
          runAsync(
              fileThreads,
              () -> {
                checkpoints.closeCheckpoint(request.getCloseCheckpointId());
                return new byte[0];
              });
      case SCRUB ->
          CompletableFuture.completedFuture(
              scrubber.handleRequest(request.getScrub()).toByteArray());
      case USER_TOKEN ->
          runAsync(
              Thread::startVirtualThread,
              () -> authenticator.apply(request.getUserToken()).toByteArray());
      case SYNC_ROWS -> {
        syncRows.accept(request.getSyncRows());
        yield CompletableFuture.completedFuture(new byte[0]);
      }
      case KIND_NOT_SET -> CompletableFuture.failedFuture(new IOException("unknown request kind"));
    };
  }

  private byte[] serveReads(ReadBatch batch) throws IOException, InterruptedException {
    if (reader
        .replicas()
        .contradictsEntry(new Position(batch.getAppliedIndex(), batch.getAppliedTime()))) {
      throw new IOException(
          "this node's entries are of another history than the sender's entry "
              + batch.getAppliedIndex());
    }
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    List<List<Row>> results =
        reader.readRows(batch.getIndex(), ReadCodec.decodeReads(batch), deadlineNanos);
    if (results == null) {
      throw new IOException("a partition has not reached index " + batch.getIndex());
    }
    return ReadCodec.encodeResults(results);
  }

  private static CompletableFuture<byte[]> runAsync(Executor executor, Callable<byte[]> task) {
    var reply = new CompletableFuture<byte[]>();
    executor.execute(() -> {
      try {
        reply.complete(task.call());
      } catch (Exception e) {
        reply.completeExceptionally(e);
      }
    });
    return reply;
  }

  @Override
  public void close() {
    fileThreads.shutdownNow();
    fileThreads.close();
  }
}
