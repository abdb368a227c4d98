package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.IdentityChange;
import com.cireda.ledger.simulator.checker.model.Members;
import com.cireda.ledger.simulator.checker.model.Operation;
import com.cireda.ledger.simulator.checker.wire.Action;
import com.cireda.ledger.simulator.checker.wire.Identifier;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Observation;
import com.cireda.ledger.simulator.checker.wire.Route;
import com.cireda.ledger.simulator.checker.wire.SyncRequest;
import com.cireda.ledger.simulator.history.Exchange;
import com.cireda.ledger.simulator.history.History;
import com.cireda.ledger.simulator.history.HistoryWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a running cluster back after the workload, and adds those reads to the history.
 *
 * <p>Writes are atomic, so one member stands for a whole batch or sync. Past the sample limits, the
 * members are spread evenly over the run.
 */
final class Audit {
  private static final int WRITE_SAMPLE_MAX = 6_000;
  private static final int EVERY_NODE_SAMPLE_MAX = 300;
  private static final int REPEATED_READ_SAMPLE_MAX = 1_000;
  // Concurrent reads on one node share a barrier entry, which costs more than the reads.
  private static final int THREAD_COUNT = 96;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final ClusterReader reader;
  private final HistoryWriter writer;
  private final Findings findings;
  private final Set<String> failedNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<String> pathsForEveryNode =
      new LinkedHashSet<>(List.of(SigningKeys.PATH, "/v1/sources"));
  private final Set<String> pathsForOneNode = new LinkedHashSet<>();

  Audit(ClusterReader reader, HistoryWriter writer, Findings findings) {
    this.reader = reader;
    this.writer = writer;
    this.findings = findings;
  }

  void readCluster(List<Operation> operations, Members members) {
    planWrites(operations, Route.SYNC, "/actions", Audit::listSyncMembers);
    planWrites(
        operations,
        Route.OBSERVATIONS,
        "/facts?history=true",
        operation -> listBatchMembers(operation, members));
    members.getChanges().values().forEach(this::planIdentityChange);
    for (Read read : selectSample(Read.collectAll(operations), REPEATED_READ_SAMPLE_MAX)) {
      String path = read.pages().getFirst().getAttempt().path();
      pathsForEveryNode.add(
          read.getRoute().query().containsKey("asOf") ? path : appendAsOf(path, read.getTime()));
    }
    pathsForOneNode.removeAll(pathsForEveryNode);
    ClusterReader.Nodes nodes = reader.probeNodes();
    for (String nodeId : nodes.missingIds()) {
      findings.reportViolation(
          Violation.Kind.AUDIT_INCOMPLETE,
          "node %s does not answer, and maxLostNodeCount does not allow that".formatted(nodeId));
    }
    findings.addCount("auditedNodes", nodes.answeringIds().size());
    if (!nodes.answeringIds().isEmpty()) {
      readPlannedPaths(nodes.answeringIds());
    }
  }

  private void readPlannedPaths(List<String> nodeIds) {
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (String path : pathsForEveryNode) {
        nodeIds.forEach(nodeId ->
            reads.add(CompletableFuture.runAsync(() -> readPages(nodeId, path), executor)));
      }
      for (String path : pathsForOneNode) {
        String nodeId = nodeIds.get(reads.size() % nodeIds.size());
        reads.add(CompletableFuture.runAsync(() -> readPages(nodeId, path), executor));
      }
      reads.forEach(CompletableFuture::join);
    }
    findings.addCount("auditReads", reads.size());
  }

  private void planWrites(
      List<Operation> operations,
      String template,
      String suffix,
      Function<Operation, List<String>> memberLister) {
    // Refused attempts are included: their rows and actions must be absent.
    List<Operation> writes =
        operations.stream()
            .filter(operation -> operation.matches(template))
            .sorted(Comparator.comparingLong(Operation::floor))
            .toList();
    List<String> memberIds =
        selectSample(writes, WRITE_SAMPLE_MAX).parallelStream()
            .flatMap(operation -> {
              List<String> candidates = memberLister.apply(operation);
              return candidates.stream()
                  .skip(Math.floorMod(operation.floor(), Math.max(1, candidates.size())))
                  .limit(1);
            })
            .distinct()
            .toList();
    memberIds.forEach(memberId -> pathsForOneNode.add(toMemberPath(memberId) + suffix));
    selectSample(memberIds, EVERY_NODE_SAMPLE_MAX)
        .forEach(memberId -> pathsForEveryNode.addAll(listMemberPaths(memberId)));
  }

  /**
   * Reads both members just before and at the change, where a fact could be with both or neither.
   */
  private void planIdentityChange(IdentityChange change) {
    pathsForEveryNode.add(
        "/v1/identity/changes/" + Route.encodeSegment(change.changeId()) + "/trace");
    for (String memberId : change.getMemberIds()) {
      for (String path : listMemberPaths(memberId)) {
        pathsForEveryNode.addAll(
            List.of(path, appendAsOf(path, change.time() - 1), appendAsOf(path, change.time())));
      }
    }
  }

  private void readPages(String nodeId, String firstPath) {
    String path = firstPath;
    long deadline = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (path != null && !failedNodeIds.contains(nodeId)) {
      Exchange exchange = reader.sendGet(nodeId, path);
      writer.appendExchange(exchange);
      int status = exchange.attempt().status();
      if (status == 200) {
        path = Json.findText(exchange.reply().decode(), "next");
        deadline = System.nanoTime() + RETRY_TIMEOUT.toNanos();
      } else if (status == 404) {
        return; // Checker decides whether the resource should have existed.
      } else if (System.nanoTime() - deadline > 0) {
        failedNodeIds.add(nodeId);
        findings.reportViolation(
            Violation.Kind.AUDIT_INCOMPLETE,
            "GET %s on %s still had status %d after %s"
                .formatted(path, nodeId, status, RETRY_TIMEOUT));
      } else {
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  private static List<String> listSyncMembers(Operation operation) {
    History.StoredBody body = operation.entry().request();
    SyncRequest request = SyncRequest.parse(body.format(), body.read());
    return Stream.concat(
            request.actions().stream()
                .filter(Action::isWellFormed)
                .map(action -> Objects.requireNonNull(action.memberId())),
            request.actions().isEmpty()
                ? request.held().stream().map(SyncRequest.HeldPackage::memberId)
                : Stream.of())
        .toList();
  }

  private static List<String> listBatchMembers(Operation operation, Members members) {
    return operation.getAttempt().status() == 400
        ? List.of()
        : operation.parseRequest(Observation.Batch.class).observations().stream()
            .flatMap(row ->
                members
                    .findHolder(new Identifier(operation.route().id(), row.patientId()))
                    .stream())
            .limit(16)
            .toList();
  }

  private static List<String> listMemberPaths(String memberId) {
    return Stream.of("/facts", "/facts?history=true", "/recommendations", "/actions")
        .map(suffix -> toMemberPath(memberId) + suffix)
        .toList();
  }

  private static String toMemberPath(String memberId) {
    return "/v1/members/" + Route.encodeSegment(memberId);
  }

  private static String appendAsOf(String path, long time) {
    return path
        + (path.contains("?") ? "&" : "?")
        + "asOf="
        + Route.encodeSegment(Micros.format(time));
  }

  private static <T> List<T> selectSample(List<T> items, int sizeMax) {
    int size = Math.min(items.size(), sizeMax);
    return IntStream.range(0, size)
        .mapToObj(index -> items.get((int) ((long) index * items.size() / size)))
        .toList();
  }
}
