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
   * @param openItemCount the source's quarantine items before the import
   * @param repeatCounts the state of a {@link RepeatCounter}
   */
  record Progress(
      long recordCount,
      long quarantinedCount,
      @Nullable Instant watermark,
      String requestKey,
      long openItemCount,
      Map<String, Integer> repeatCounts) {}

  private final SourceSession session;
  private final String fingerprint;
  private final Path file;

  /**
   * The fingerprint differs between clusters, also after a restore, and releases may count a file's
   * records differently.
   */
  Checkpoint(Path directory, SourceSession session, String importId) {
    this.session = session;
    fingerprint = session.readFingerprint();
    file =
        directory.resolve(
            LoadItem.computeDigest(
                    importId
                        + session.tokenDigest()
                        + fingerprint
                        + Checkpoint.class.getPackage().getImplementationVersion())
                + ".checkpoint");
  }

  /** Ignores a damaged file. */
  Optional<Progress> readProgress() throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    String[] lines = new String(Files.readAllBytes(file), UTF_8).split("\n", 2);
    return lines.length == 2 && lines[0].equals(LoadItem.computeDigest(lines[1]))
        ? Optional.of(Json.decode(lines[1].getBytes(UTF_8), Progress.class))
        : Optional.empty();
  }

  void writeProgress(Progress progress) throws IOException {
    String json = new String(Json.encode(progress), UTF_8);
    AtomicFiles.writeFile(file, (LoadItem.computeDigest(json) + "\n" + json).getBytes(UTF_8));
  }

  /** Fails if the cluster was replaced since the import started, which may have lost records. */
  void requireSameCluster() throws IOException {
    if (!fingerprint.equals(session.readFingerprint())) {
      throw new IOException(
          "the cluster was restored or replaced during the import, and may lack its first records; repeat the import");
    }
  }

  void delete() throws IOException {
    Files.deleteIfExists(file);
  }
}
