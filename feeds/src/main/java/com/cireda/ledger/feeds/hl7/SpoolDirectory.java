package com.cireda.ledger.feeds.hl7;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The directory in which the MLLP listeners of one source keep their unsaved frames. */
public record SpoolDirectory(Path path) {

  Path resolveQueued() {
    return path.resolve("queued");
  }

  Path resolveRejected() {
    return path.resolve("rejected");
  }

  Path resolveSessions() {
    return path.resolve("sessions");
  }

  /** Whether a frame is waiting for a listener, which alone has the options to read it. */
  public boolean hasFrames() throws IOException {
    for (Path directory : List.of(resolveQueued(), resolveRejected())) {
      if (Files.exists(directory) && !new FrameSpool(directory).listFiles().isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
