package com.cireda.ledger.client;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.transport.TransportOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code cluster.json} that {@code cireda cluster start} writes. */
public record ClusterFile(String caFile, String adminToken, List<Node> nodes) {
  /** One node; {@code pid} is null if it is down or runs on another machine. */
  public record Node(String id, @Nullable Long pid, URI url, String dataDir) {}

  public static ClusterFile read(Path clusterDirectory) throws IOException {
    Path file = clusterDirectory.resolve("cluster.json");
    if (!Files.exists(file)) {
      throw new IOException(
          file + " does not exist; create it with: cireda cluster start --dir " + clusterDirectory);
    }
    ClusterFile stored = Json.MAPPER.readValue(file.toFile(), ClusterFile.class);
    // caFile is absolute, so it names no file in a directory that was copied to another machine.
    Path caFile = Path.of(stored.caFile);
    return Files.exists(caFile)
        ? stored
        : new ClusterFile(
            clusterDirectory.resolve(caFile.getFileName()).toAbsolutePath().toString(),
            stored.adminToken,
            stored.nodes);
  }

  /** Returns default options for this cluster's gateways, in the order of {@code nodes}. */
  public TransportOptions toTransportOptions() {
    return TransportOptions.of(
        nodes.stream().map(Node::url).toList(), caFile.isEmpty() ? null : Path.of(caFile));
  }

  @Override
  public String toString() {
    return "ClusterFile" + nodes; // Omits adminToken.
  }
}
