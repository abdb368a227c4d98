package com.cireda.ledger.cli.feed;

import com.cireda.ledger.cli.common.ConnectionOptions;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.feeds.load.SourceSession;
import com.cireda.ledger.io.file.SecretFiles;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names a cluster and one of its sources. */
final class SourceOptions extends ConnectionOptions {
  /** Long enough that a bulk write waiting for admission is not sent twice. */
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(3);

  @Option(
      names = "--steward-token-file",
      paramLabel = "F",
      description =
          "With --url: a file with a steward's token, to enrol, confirm a patient or resolve an item.")
  private @Nullable Path stewardTokenFile;

  @Option(
      names = "--state-dir",
      paramLabel = "S",
      description =
          "Where to keep mappings, checkpoints and unsaved MLLP messages (default: D, or ~/.cache/cireda/HOST-PORT).")
  private @Nullable Path stateDirectory;

  @Option(names = "--source", required = true, paramLabel = "ID", description = "The source's id.")
  String sourceId;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "120",
      description =
          "How long to retry a request while the cluster is unavailable (default: ${DEFAULT-VALUE}).")
  long timeoutSeconds;

  /** A command's work, which returns its exit status. */
  interface Task {
    int run(SourceSession session) throws IOException;
  }

  /** Returns where this machine keeps the mappings and checkpoints for the cluster. */
  Path getStateDirectory() {
    if (stateDirectory != null) {
      return stateDirectory;
    }
    requireOneCluster();
    return directory != null
        ? directory
        : Path.of(
            System.getProperty("user.home"),
            ".cache",
            "cireda",
            urls.getFirst().getHost() + "-" + urls.getFirst().getPort());
  }

  /** By default it depends only on the cluster, because a URL may lead to another one later. */
  Path resolveSpoolDirectory(SourceSession session) {
    Path spools = getStateDirectory().resolve("mllp");
    if (stateDirectory == null && directory == null) {
      spools =
          getStateDirectory()
              .resolveSibling(
                  "mllp-" + URLEncoder.encode(session.readFingerprint(), StandardCharsets.UTF_8));
    }
    return spools.resolve(URLEncoder.encode(sourceId, StandardCharsets.UTF_8));
  }

  int runWithExistingSource(Task task) throws IOException {
    return runWithSource(_ -> {}, task);
  }

  /** {@code configurer} runs first, if the admin token is at hand. */
  int runWithSource(Consumer<AdminClient> configurer, Task task) throws IOException {
    requireOneCluster();
    ClusterFile cluster = directory == null ? null : ClusterFile.read(directory);
    TransportOptions defaults =
        cluster == null ? TransportOptions.of(urls, caFile) : cluster.toTransportOptions();
    try (var transport =
        new Transport(
            defaults
                .withFailover(HEDGE_DELAY, defaults.failover().suspectDuration())
                .withTimeouts(defaults.timeouts().attempt(), Duration.ofSeconds(timeoutSeconds)))) {
      if (cluster == null) {
        return task.run(
            SourceSession.open(
                transport,
                sourceId,
                readToken(),
                stewardTokenFile == null ? null : SecretFiles.readSecret(stewardTokenFile)));
      }
      var admin = new AdminClient(transport, cluster.adminToken());
      configurer.accept(admin);
      return task.run(
          SourceSession.open(
              transport, sourceId, admin.getSourceToken(sourceId), cluster.adminToken()));
    } catch (ApiException | UnavailableException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
