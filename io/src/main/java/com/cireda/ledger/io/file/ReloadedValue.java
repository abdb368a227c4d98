package com.cireda.ledger.io.file;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded again when its files change. Files that fail to load leave it unchanged.
 */
public final class ReloadedValue<T> implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadedValue.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** Reads the files. */
  public interface Loader<T> {
    T load() throws IOException;
  }

  private final List<Path> files;
  private final Thread poller;
  private volatile T value;

  /** Fails if {@code loader} does. {@code reloader} runs after each change. */
  public ReloadedValue(List<Path> files, Loader<T> loader, Loader<T> reloader) throws IOException {
    this.files = files;
    List<String> contents = readContents(files);
    value = loader.load();
    poller = Thread.ofVirtual().name("file-reload").start(() -> pollFiles(contents, reloader));
  }

  public T get() {
    return value;
  }

  /** Compares contents, because a watch service misses a symbolic link whose target is replaced. */
  private void pollFiles(List<String> initialContents, Loader<T> reloader) {
    List<String> previous = initialContents;
    while (!Thread.currentThread().isInterrupted()) {
      List<String> contents = readContents(files);
      if (!contents.equals(previous)) {
        previous = contents;
        try {
          value = reloader.load();
          LOG.info("Reloaded {}", files);
        } catch (IOException | RuntimeException e) {
          LOG.warn("The earlier content of {} stays in use: {}", files, e.toString());
        }
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private static List<String> readContents(List<Path> files) {
    var contents = new ArrayList<String>();
    for (Path file : files) {
      try {
        contents.add(Files.readString(file, StandardCharsets.ISO_8859_1));
      } catch (IOException _) {
        contents.add(""); // The loader reports the cause.
      }
    }
    return contents;
  }

  @Override
  public void close() {
    poller.interrupt();
  }
}
