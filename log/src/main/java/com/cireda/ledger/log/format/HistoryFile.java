package com.cireda.ledger.log.format;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.log.HistoryId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file that names the history of the data in its directory. */
public final class HistoryFile {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFile.class);
  private static final String FILE_NAME = "history";

  private HistoryFile() {}

  /**
   * Returns the history of {@code directory}, which is {@code expected} or its original. A
   * directory without the file, which is new or from release 0.1.0, has the original.
   *
   * @throws IOException if it has any other history, or the file is damaged
   */
  public static HistoryId readRelatedHistory(Path directory, HistoryId expected)
      throws IOException {
    ChecksummedFile file = ChecksummedFile.readFile(directory.resolve(FILE_NAME));
    if (file.getState() == ChecksummedFile.State.MISSING) {
      return expected.getOriginal();
    }
    if (isDamaged(file)) {
      throw new IOException(
          "%s is damaged and has no intact copy; if this node last ran with this data and historyId %s, write that id into the file"
              .formatted(directory.resolve(FILE_NAME), expected));
    }
    String stored = file.getText().strip();
    if (!isRelated(stored, expected)) {
      throw new IOException(
          "%s holds history %s, but this node's historyId is %s; the data or the configuration is another cluster's or out of date"
              .formatted(directory, stored, expected));
    }
    return new HistoryId(stored);
  }

  /** Whether the intact file of {@code directory} names {@code expected} or its original. */
  public static boolean hasRelatedHistory(Path directory, HistoryId expected) throws IOException {
    return isRelated(
        ChecksummedFile.readFile(directory.resolve(FILE_NAME)).getText().strip(), expected);
  }

  private static boolean isRelated(String stored, HistoryId expected) {
    return stored.equals(expected.value()) || stored.equals(expected.getOriginal().value());
  }

  public static void writeHistory(Path directory, HistoryId history) throws IOException {
    ChecksummedFile.writeFile(
        directory.resolve(FILE_NAME), history.value().getBytes(StandardCharsets.UTF_8));
  }

  /** Replaces a damaged file in {@code directory} by that of {@code sourceDirectory}, if intact. */
  public static void repairHistory(Path directory, Path sourceDirectory) throws IOException {
    String source = ChecksummedFile.readFile(sourceDirectory.resolve(FILE_NAME)).getText().strip();
    if (isDamaged(ChecksummedFile.readFile(directory.resolve(FILE_NAME)))
        && HistoryId.isValid(source)) {
      LOG.warn(
          "{} is damaged and is copied from {}", directory.resolve(FILE_NAME), sourceDirectory);
      writeHistory(directory, new HistoryId(source));
    }
  }

  private static boolean isDamaged(ChecksummedFile file) {
    return file.getState() != ChecksummedFile.State.MISSING
        && !HistoryId.isValid(file.getText().strip());
  }
}
