package com.cireda.ledger.cli.common;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Makes SIGTERM and SIGINT a successful end of a service, until it is closed. */
public final class ShutdownHook implements AutoCloseable {
  private final Thread thread;

  /** If closing {@code service} fails, the exit status remains that of the signal. */
  public ShutdownHook(Closeable service) {
    thread = new Thread(() -> stopProcess(service), "shutdown");
    Runtime.getRuntime().addShutdownHook(thread);
  }

  private static void stopProcess(Closeable service) {
    try {
      service.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Runtime.getRuntime().halt(0);
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(thread);
    } catch (IllegalStateException _) {
      // The hook is running, and sets the exit status.
    }
  }
}
