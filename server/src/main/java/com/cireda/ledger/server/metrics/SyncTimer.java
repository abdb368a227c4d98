package com.cireda.ledger.server.metrics;

import java.util.concurrent.Executor;

/** Times the consecutive stages of one sync at its gateway. */
public final class SyncTimer {
  private final long startNanos = System.nanoTime();
  private volatile long resumedNanos;

  /** Ends {@link SyncStage#PARSE}, and returns when the next stage starts. */
  public long recordParsed() {
    return SyncStage.PARSE.recordSince(startNanos);
  }

  /** The first task for the returned executor starts {@link SyncStage#ASSEMBLE}. */
  public Executor observeExecutor(Executor eventLoop) {
    return task -> {
      if (resumedNanos == 0) {
        resumedNanos = System.nanoTime();
      }
      eventLoop.execute(task);
    };
  }

  /** Ends {@link SyncStage#ASSEMBLE}, and times {@code renderer}. */
  public void recordRendering(Runnable renderer) {
    long assembledNanos = SyncStage.ASSEMBLE.recordSince(resumedNanos);
    renderer.run();
    var _ = SyncStage.RENDER.recordSince(assembledNanos);
  }
}
