package com.cireda.ledger.cli.common;

import com.cireda.ledger.io.file.SecretFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names a cluster by its directory, or by URLs and a token. */
public class ConnectionOptions {
  private static final String TOKEN_VARIABLE = "CIREDA_TOKEN";

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The cluster's directory, which has the admin token.")
  protected @Nullable Path directory;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "Instead of --dir: one or more nodes, called with a user's or source's token.")
  protected List<URI> urls = List.of();

  @Option(
      names = "--token-file",
      paramLabel = "F",
      description =
          "With --url: a file with the token (default: the variable " + TOKEN_VARIABLE + ").")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "F",
      description =
          "With --url: the cluster's CA certificate (default: the JDK's trusted authorities).")
  protected @Nullable Path caFile;

  protected void requireOneCluster() {
    if ((directory == null) == urls.isEmpty()) {
      throw new IllegalArgumentException("pass either --dir or --url");
    }
  }

  protected String readToken() throws IOException {
    String token =
        tokenFile == null ? System.getenv(TOKEN_VARIABLE) : SecretFiles.readSecret(tokenFile);
    if (token == null || token.isBlank()) {
      throw new IllegalArgumentException(
          "--url needs a token in --token-file or " + TOKEN_VARIABLE);
    }
    return token.strip();
  }
}
