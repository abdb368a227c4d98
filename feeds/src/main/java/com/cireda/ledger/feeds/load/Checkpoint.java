package com.cireda.ledger.feeds.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.AtomicFiles;
import com.cireda.ledger.client.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How far an unfinished import has come. Losing it only repeats work. */
final class Checkpoint {
  /**
   * The outcome of an import's first {@code recordCount} records.
   *
   * @param watermark the highest that they state
   * @param requestKey the idempotency key of the next batch with ties
   * @param systemTime by when they were saved
   * @param openItemCount the source's quarantine items before the import
   * @param repeatCounts the state of a {@link RepeatCounter}
   */
  record Progress(
      long recordCount,
      long quarantinedCount,
      @Nullable Instant watermark,
      String requestKey,
      Instant systemTime,
      long openItemCount,
      Map<String, Integer> repeatCounts) {}

  private final SourceSession session;
  private final Path file;

  /** Tokens differ between clusters, and releases may count a file's records differently. */
  Checkpoint(Path directory, SourceSession session, String importId) {
    this.session = session;
    file =
        directory.resolve(
            LoadItem.computeDigest(
                    importId
                        + session.tokenDigest()
                        + Checkpoint.class.getPackage().getImplementationVersion())
                + ".checkpoint");
  }

  /** Ignores a damaged file, and progress that a restore of the cluster has undone. */
  Optional<Progress> readProgress() throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    String[] lines = new String(Files.readAllBytes(file), UTF_8).split("\n", 2);
    return lines.length == 2 && lines[0].equals(LoadItem.computeDigest(lines[1]))
        ? Optional.of(Json.decode(lines[1].getBytes(UTF_8), Progress.class))
            .filter(progress -> session.hasSystemTime(progress.systemTime()))
        : Optional.empty();
  }

  void writeProgress(Progress progress) throws IOException {
    String json = new String(Json.encode(progress), UTF_8);
    AtomicFiles.writeFile(file, (LoadItem.computeDigest(json) + "\n" + json).getBytes(UTF_8));
  }

  void delete() throws IOException {
    Files.deleteIfExists(file);
  }
}
