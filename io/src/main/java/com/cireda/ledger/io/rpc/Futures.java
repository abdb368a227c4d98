package com.cireda.ledger.io.rpc;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Operations on futures of remote calls. */
public final class Futures {
  private static final ExecutorService BLOCKING_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("rpc-task-", 1).daemon().factory());

  private Futures() {}

  /** Blocks for the result, and reports every failure as an {@link IOException}. */
  public static <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new IOException(describeFailure(e), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a reply");
    }
  }

  /**
   * Runs a blocking task on a platform thread, which runs even when virtual threads fill every
   * core.
   */
  public static <T> CompletableFuture<T> runBlocking(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    BLOCKING_THREADS.execute(() -> {
      try {
        result.complete(task.call());
      } catch (Exception e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  public static Throwable getRootCause(Throwable failure) {
    return failure.getCause() == null ? failure : getRootCause(failure.getCause());
  }

  public static String describeFailure(Throwable failure) {
    Throwable cause = getRootCause(failure);
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
  }

  /** Sleeps, and reports an interrupt as {@link #awaitResult} does. */
  public static void sleepFor(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during a delay of " + duration);
    }
  }
}
