package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.cli.common.ConnectionOptions;
import com.cireda.ledger.client.ClusterFile;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The cluster that a command sends an administrator's requests to. */
public final class ClusterOption extends ConnectionOptions {
  public JsonNode sendRequest(String method, String path, Object body) throws IOException {
    try (var client = connectToAll()) {
      return client.sendRequest(method, path, body);
    }
  }

  public JsonNode readResource(String path) throws IOException {
    return sendRequest("GET", path, new byte[0]);
  }

  OperatorClient connectToAll() throws IOException {
    return new OperatorClient(readConnection(), _ -> true);
  }

  /** Without a directory, each node's id is its URL. */
  ClusterFile readConnection() throws IOException {
    requireOneCluster();
    return directory != null
        ? ClusterFile.read(directory)
        : new ClusterFile(
            Objects.toString(caFile, ""),
            readToken(),
            urls.stream().map(url -> new ClusterFile.Node(url.toString(), null, url, "")).toList());
  }

  @Nullable Path findDirectory() {
    requireOneCluster();
    return directory;
  }
}
