package com.cireda.ledger.cli.feed;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.feeds.load.SourceSession;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Names a cluster and one of its sources. */
final class SourceOptions {
  /** Long enough that a bulk write waiting for admission is not sent twice. */
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(3);

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The cluster's directory.")
  Path directory;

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

  int runWithExistingSource(Task task) throws IOException {
    return runWithSource(
        () -> {
          throw new IllegalArgumentException("source '" + sourceId + "' does not exist");
        },
        task);
  }

  int runWithSource(Supplier<Source> ifMissing, Task task) throws IOException {
    ClusterFile cluster = ClusterFile.read(directory);
    TransportOptions defaults = cluster.toTransportOptions();
    try (var transport =
        new Transport(
            defaults
                .withFailover(HEDGE_DELAY, defaults.failover().suspectDuration())
                .withTimeouts(defaults.timeouts().attempt(), Duration.ofSeconds(timeoutSeconds)))) {
      return task.run(
          SourceSession.open(
              transport, new AdminClient(transport, cluster.adminToken()), sourceId, ifMissing));
    } catch (ApiException | UnavailableException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
