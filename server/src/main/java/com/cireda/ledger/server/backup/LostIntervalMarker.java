package com.cireda.ledger.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.io.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** A file in a restored data directory that makes its node log the restore before it serves. */
public final class LostIntervalMarker {
  private static final String FILE_NAME = "lost-after";

  private LostIntervalMarker() {}

  /** Notes that writes after {@code backupTime} may have been acknowledged, and are lost. */
  public static void writeMarker(Path dataDirectory, long backupTime) throws IOException {
    DurableFiles.writeAtomically(
        dataDirectory.resolve(FILE_NAME), Long.toString(backupTime).getBytes(UTF_8));
  }

  /** Passes the marker's backup time, if there is one, to {@code recordRestore} and deletes it. */
  public static void consumeMarker(Path dataDirectory, LongConsumer recordRestore)
      throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    if (Files.exists(file)) {
      recordRestore.accept(Long.parseLong(Files.readString(file)));
      Files.delete(file);
    }
  }
}
