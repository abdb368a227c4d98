package com.cireda.ledger.simulator.cluster;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.simulator.checker.ClusterReader;
import com.cireda.ledger.simulator.history.Exchange;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.measure.TaskGroup;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads from individual nodes, outside the history. Thread-safe. */
public final class ClusterObserver implements ClusterReader, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterObserver.class);

  private static final int POLLS_PER_MESSAGE = 100;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(30);

  /** Long, because a node whose status times out is a violation. */
  private static final Duration AUDIT_STATUS_TIMEOUT = Duration.ofMinutes(1);

  private final ClusterFile cluster;
  private final int maxLostNodeCount;
  private final Transport transport;

  /** The fields of {@code GET /v1/status} that the simulator reads. */
  public record NodeStatus(
      String nodeId,
      boolean ready,
      @Nullable String leaderId,
      @Nullable Instant systemTime,
      long pendingRecomputeCount,
      long storedBytes,
      long factBytes) {}

  public ClusterObserver(ClusterFile cluster) {
    this(cluster, 0);
  }

  /** The audit accepts that up to {@code maxLostNodeCount} nodes do not answer. */
  public ClusterObserver(ClusterFile cluster, int maxLostNodeCount) {
    this.maxLostNodeCount = maxLostNodeCount;
    this.cluster = cluster;
    TransportOptions options = cluster.toTransportOptions();
    transport = new Transport(options.withTimeouts(SETTLE_TIMEOUT, SETTLE_TIMEOUT));
  }

  /** Returns the status of each node that answers, so a lost node does not block a run. */
  public List<NodeStatus> readStatuses() {
    return readStatuses(STATUS_TIMEOUT);
  }

  private List<NodeStatus> readStatuses(Duration timeout) {
    return readFromNodes("/v1/status", timeout).values().stream()
        .map(reply -> reply.parseBody(NodeStatus.class))
        .toList();
  }

  /** Returns the CPU time of each node that answers, by node id, in nanoseconds. */
  public Map<String, Long> readCpuNanos() {
    // Releases up to 0.3.0 use the first name.
    Map<String, Long> nanos = readMetric("process_cpu_time_ns_total");
    nanos.putAll(readMetric("process_cpu_seconds_total", 1e9));
    return nanos;
  }

  /**
   * Returns the first series of the metric {@code name} from each node that answers, by node id.
   */
  public Map<String, Long> readMetric(String name) {
    return readMetric(name, 1);
  }

  private Map<String, Long> readMetric(String name, double scale) {
    Pattern pattern = Pattern.compile("(?m)^" + name + "\\S* (\\S+)$");
    Map<String, Long> valuesByNodeId = new HashMap<>();
    readMetrics()
        .forEach((nodeId, text) -> {
          Matcher metric = pattern.matcher(text);
          if (metric.find()) {
            valuesByNodeId.put(nodeId, (long) (scale * Double.parseDouble(metric.group(1))));
          }
        });
    return valuesByNodeId;
  }

  /** Returns the metrics of each node that answers, by node id. */
  Map<String, String> readMetrics() {
    Map<String, String> texts = new HashMap<>();
    readFromNodes("/metrics", STATUS_TIMEOUT)
        .forEach((nodeId, reply) ->
            texts.put(nodeId, new String(reply.decodeBody(), StandardCharsets.UTF_8)));
    return texts;
  }

  /** Returns the sum of a metric without labels over the nodes that answer. */
  public long sumMetric(String name) {
    return readFromNodes("/metrics", STATUS_TIMEOUT).values().stream()
        .flatMap(reply -> new String(reply.decodeBody(), StandardCharsets.UTF_8).lines())
        .filter(line -> line.startsWith(name + " "))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  /** Returns the replies with status 200, by node id. */
  private Map<String, Reply> readFromNodes(String path, Duration timeout) {
    Map<String, CompletableFuture<Optional<Reply>>> futures = new LinkedHashMap<>();
    for (ClusterFile.Node node : cluster.nodes()) {
      futures.put(
          node.id(),
          transport
              .sendOnce(Request.get(path, cluster.adminToken()), node.url())
              .thenApply(attempt ->
                  Optional.ofNullable(attempt.reply()).filter(reply -> reply.status() == 200))
              .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS));
    }
    Map<String, Reply> replies = new LinkedHashMap<>();
    futures.forEach(
        (nodeId, future) -> future.join().ifPresent(reply -> replies.put(nodeId, reply)));
    return replies;
  }

  public String awaitLeaderId() throws IOException, InterruptedException {
    Predicate<NodeStatus> isLeader = status -> status.nodeId().equals(status.leaderId());
    return awaitStatuses("a leader", statuses -> statuses.stream().anyMatch(isLeader)).stream()
        .filter(isLeader)
        .findFirst()
        .orElseThrow()
        .nodeId();
  }

  /** Waits until the nodes have applied everything up to {@code systemTime}. */
  public void awaitApplied(Instant systemTime) throws IOException, InterruptedException {
    awaitStatuses(
        "system time " + systemTime,
        statuses ->
            statuses.stream()
                .allMatch(status ->
                    status.systemTime() != null && !status.systemTime().isBefore(systemTime)));
  }

  /** Waits until each node has had no pending member at least once; live feeds keep adding some. */
  public void awaitRecomputed() throws IOException, InterruptedException {
    Set<String> settledNodeIds = new HashSet<>();
    awaitStatuses(
        "the end of recomputation",
        statuses -> {
          statuses.stream()
              .filter(status -> status.pendingRecomputeCount() == 0)
              .forEach(status -> settledNodeIds.add(status.nodeId()));
          return statuses.stream().allMatch(status -> settledNodeIds.contains(status.nodeId()));
        });
  }

  /** Waits until no node has visited members to prepare. Releases up to 0.5.0 prepare none. */
  public void awaitPrepared() throws IOException, InterruptedException {
    awaitStatuses("an empty cireda_prepare_backlog", _ -> sumMetric("cireda_prepare_backlog") == 0);
  }

  /** Returns each node's status after its compaction. */
  public List<NodeStatus> compactNodes() throws IOException, InterruptedException {
    var statuses = new ConcurrentLinkedQueue<NodeStatus>();
    Request request = Request.of("POST", "/v1/admin/compact", cluster.adminToken(), Map.of());
    TaskGroup.runForEach(
        cluster.nodes(),
        cluster.nodes().size(),
        node -> {
          Attempt attempt = transport.sendOnce(request, node.url()).join();
          if (attempt.reply() == null) {
            throw new IOException("cannot compact node " + node.id(), attempt.failure());
          }
          statuses.add(attempt.reply().requireSuccess().parseBody(NodeStatus.class));
        });
    return List.copyOf(statuses);
  }

  private List<NodeStatus> awaitStatuses(String goal, Predicate<List<NodeStatus>> condition)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(SETTLE_TIMEOUT);
    for (int pollCount = 1; ; pollCount++) {
      List<NodeStatus> statuses = readStatuses();
      if (!statuses.isEmpty() && condition.test(statuses)) {
        return statuses;
      }
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(
            "timeout after %s waiting for %s: %s".formatted(SETTLE_TIMEOUT, goal, statuses));
      }
      if (pollCount % POLLS_PER_MESSAGE == 0) {
        LOG.info(
            "Waiting for {}; pending members by node: {}",
            goal,
            statuses.stream().map(NodeStatus::pendingRecomputeCount).toList());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public Nodes probeNodes() {
    List<String> answeringIds =
        readStatuses(AUDIT_STATUS_TIMEOUT).stream().map(NodeStatus::nodeId).toList();
    List<String> missingIds =
        cluster.nodes().stream()
            .map(ClusterFile.Node::id)
            .filter(id -> !answeringIds.contains(id))
            .toList();
    return new Nodes(
        answeringIds,
        missingIds.size() > maxLostNodeCount || answeringIds.isEmpty() ? missingIds : List.of());
  }

  @Override
  public Exchange sendGet(String nodeId, String pathAndQuery) {
    URI url =
        cluster.nodes().stream()
            .filter(node -> node.id().equals(nodeId))
            .findFirst()
            .orElseThrow()
            .url();
    Attempt attempt =
        transport.sendOnce(Request.get(pathAndQuery, cluster.adminToken()), url).join();
    return RecordedTransport.toExchange(nodeId, attempt);
  }

  @Override
  public void close() {
    transport.close();
  }
}
