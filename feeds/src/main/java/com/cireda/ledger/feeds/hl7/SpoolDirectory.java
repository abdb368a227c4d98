package com.cireda.ledger.feeds.hl7;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The directory in which the MLLP listeners of one source keep their unsaved frames. */
public record SpoolDirectory(Path path) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  Path resolveQueued() {
    return path.resolve("queued");
  }

  Path resolveRejected() {
    return path.resolve("rejected");
  }

  /**
   * Waits until a listener has emptied the spool, whose frames only it has the options to read.
   *
   * @throws IOException if one frame takes longer than {@code timeout}
   */
  public void awaitFrames(Duration timeout, PrintWriter messages) throws IOException {
    if (Files.notExists(resolveRejected())) {
      return;
    }
    var queued = new FrameSpool(resolveQueued());
    queueRejected();
    List<Path> files = queued.listFiles();
    if (!files.isEmpty()) {
      messages.println("Waiting for a listener to save the MLLP messages in " + path);
    }
    // The listener may still be spooling what its sockets received before this call.
    for (; !files.isEmpty(); files = queued.listFiles()) {
      awaitRemoval(files, timeout);
    }
  }

  private void awaitRemoval(List<Path> files, Duration timeout) throws IOException {
    for (Path file : files) {
      var stopwatch = Stopwatch.createStarted();
      while (!Files.notExists(file)) {
        if (stopwatch.elapsed().compareTo(timeout) > 0) {
          throw new IOException(
              path
                  + " has unsaved MLLP messages, so the watermark is unchanged; start `cireda mllp` for this source and repeat the import");
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  /** A link keeps the file's owner, and leaves the frame where a concurrent ZWM looks for it. */
  private void queueRejected() throws IOException {
    for (Path file : new FrameSpool(resolveRejected()).listFiles()) {
      try {
        Files.createLink(resolveQueued().resolve(file.getFileName()), file);
      } catch (FileAlreadyExistsException | NoSuchFileException _) {
        // An earlier import has queued the frame, or a listener has saved it.
      }
    }
  }
}
