package com.cireda.ledger.feeds.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** How many records of an unfinished import are complete. Losing it only repeats work. */
public final class Checkpoint {
  private final Path file;

  private Checkpoint(Path file) {
    this.file = file;
  }

  /** Any change to the files or the options selects another checkpoint. */
  public static Checkpoint locate(
      Path directory, String sourceId, ImportPlan plan, ReadOptions options) throws IOException {
    var key = new StringBuilder(sourceId + "\n" + options);
    for (ImportPlan.InputFile input : plan.files()) {
      key.append('\n')
          .append(
              List.of(
                  input.path().toRealPath(),
                  input.format(),
                  Files.size(input.path()),
                  Files.getLastModifiedTime(input.path())));
    }
    Files.createDirectories(directory);
    return new Checkpoint(
        directory.resolve(LoadItem.computeDigest(key.toString()) + ".checkpoint"));
  }

  long readCompletedCount() throws IOException {
    return Files.exists(file) ? Long.parseLong(Files.readString(file)) : 0;
  }

  void writeCompletedCount(long recordCount) throws IOException {
    AtomicFiles.writeFile(file, Long.toString(recordCount).getBytes(UTF_8));
  }

  public void delete() throws IOException {
    Files.deleteIfExists(file);
  }
}
