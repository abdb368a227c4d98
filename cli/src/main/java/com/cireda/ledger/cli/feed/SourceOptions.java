package com.cireda.ledger.cli.feed;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.feeds.load.SourceSession;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names a cluster and one of its sources. */
final class SourceOptions {
  /** Long enough that a bulk write waiting for admission is not sent twice. */
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(3);

  private static final String TOKEN_VARIABLE = "CIREDA_TOKEN";

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The cluster's directory, which has the admin token.")
  private @Nullable Path directory;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "Instead of --dir: one or more nodes, called with the source's token.")
  private List<URI> urls = List.of();

  @Option(
      names = "--token-file",
      paramLabel = "F",
      description =
          "With --url: a file with the source's token (default: the variable "
              + TOKEN_VARIABLE
              + ").")
  private @Nullable Path tokenFile;

  @Option(
      names = "--steward-token-file",
      paramLabel = "F",
      description =
          "With --url: a file with a steward's token, to enrol, confirm a patient or resolve an item.")
  private @Nullable Path stewardTokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "F",
      description =
          "With --url: the cluster's CA certificate (default: the JDK's trusted authorities).")
  private @Nullable Path caFile;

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
      String fingerprint =
          session.sourceApi().get("/v1/fingerprint").required("fingerprint").asText();
      spools =
          getStateDirectory()
              .resolveSibling("mllp-" + URLEncoder.encode(fingerprint, StandardCharsets.UTF_8));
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
                stewardTokenFile == null ? null : Files.readString(stewardTokenFile).strip()));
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

  private void requireOneCluster() {
    if ((directory == null) == urls.isEmpty()) {
      throw new IllegalArgumentException("pass either --dir or --url");
    }
  }

  private String readToken() throws IOException {
    String token = tokenFile == null ? System.getenv(TOKEN_VARIABLE) : Files.readString(tokenFile);
    if (token == null || token.isBlank()) {
      throw new IllegalArgumentException(
          "--url needs the source's token in --token-file or " + TOKEN_VARIABLE);
    }
    return token.strip();
  }
}
