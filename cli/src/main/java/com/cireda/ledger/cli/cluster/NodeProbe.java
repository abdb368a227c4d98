package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.runtime.NodeStatus;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queries the readiness of single nodes. */
final class NodeProbe implements AutoCloseable {
  /** A ready node can lack a serving replica of some partition, and then fails its requests. */
  record Result(
      boolean ready,
      boolean servesAllPartitions,
      String description,
      List<String> warnings,
      @Nullable String outsideCopyWarning) {
    Result(String failure) {
      this(false, false, failure, List.of(), null);
    }
  }

  private record Status(
      boolean ready,
      List<String> waitingFor,
      List<String> warnings,
      @Nullable String outsideCopyWarning) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Transport transport;
  private final Request statusRequest;

  NodeProbe(ClusterDirectory directory) throws IOException {
    this(ClusterFile.read(directory.root()));
  }

  NodeProbe(ClusterFile clusterFile) {
    transport = new Transport(clusterFile.toTransportOptions().withTimeouts(TIMEOUT, TIMEOUT));
    statusRequest = Request.get("/v1/status", clusterFile.adminToken());
  }

  boolean isResponding(NodeAddress node) {
    return transport.sendOnce(statusRequest, URI.create(node.toUrl())).join().reply() != null;
  }

  Result probeNode(NodeAddress node) {
    return probeNode(URI.create(node.toUrl()));
  }

  Result probeNode(URI url) {
    Attempt attempt = transport.sendOnce(statusRequest, url).join();
    Reply reply = attempt.reply();
    if (reply == null) {
      return new Result(attempt.sent() ? "not responding" : "not accepting connections");
    }
    if (reply.status() != 200) {
      return new Result("not ready, HTTP status " + reply.status());
    }
    Status status = reply.parseBody(Status.class);
    String description = status.ready() ? "ready" : "not ready";
    if (!status.waitingFor().isEmpty()) {
      description += ", waiting for: " + String.join(", ", status.waitingFor());
    }
    if (!status.warnings().isEmpty()) {
      description += "; warning: " + String.join(", ", status.warnings());
    }
    return new Result(
        status.ready(),
        status.ready()
            && status.waitingFor().stream()
                .noneMatch(reason -> reason.startsWith(NodeStatus.UNSERVED_PREFIX)),
        description,
        status.warnings(),
        status.outsideCopyWarning());
  }

  @Override
  public void close() {
    transport.close();
  }
}
