package com.cireda.ledger.log.format;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.HistoryId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file that names the history of the data in its directory. */
public final class HistoryFile {
  private static final String FILE_NAME = "history";

  private HistoryFile() {}

  /**
   * Returns the history of {@code directory}, which is {@code expected} or its original. A
   * directory without the file, which is new or from release 0.1.0, has the original.
   *
   * @throws IOException if it has any other history
   */
  public static HistoryId readRelatedHistory(Path directory, HistoryId expected)
      throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return expected.getOriginal();
    }
    String stored = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).strip();
    if (!stored.equals(expected.value()) && !stored.equals(expected.getOriginal().value())) {
      throw new IOException(
          "%s holds history %s, but this node's historyId is %s; the data or the configuration is another cluster's or out of date"
              .formatted(directory, stored, expected));
    }
    return new HistoryId(stored);
  }

  public static void writeHistory(Path directory, HistoryId history) throws IOException {
    DurableFiles.writeAtomically(
        directory.resolve(FILE_NAME), history.value().getBytes(StandardCharsets.UTF_8));
  }
}
