package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Catalog;
import com.cireda.ledger.simulator.checker.model.IdentityChange;
import com.cireda.ledger.simulator.checker.model.Members;
import com.cireda.ledger.simulator.checker.model.Operation;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Route;
import com.cireda.ledger.simulator.history.History;
import com.cireda.ledger.simulator.history.HistoryWriter;
import com.cireda.ledger.simulator.population.Population;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Checks a history against docs/guarantees.md.
 *
 * <p>The catalog is built first. Each device's syncs are then checked in parallel, and what they
 * show is shuffled through disk to groups of members, which are replayed in parallel.
 */
public final class Checker {
  private static final long HISTORY_BYTES_PER_SHARD = 1 << 20;

  private final List<Operation> operations;
  private final Catalog catalog;
  private final Findings findings;
  private final Set<String> observedGroupIds = ConcurrentHashMap.newKeySet();
  private final Map<String, DeviceSyncs> syncsByDevice = new ConcurrentHashMap<>();

  private Checker(List<Operation> operations, Catalog catalog, Findings findings) {
    this.operations = operations;
    this.catalog = catalog;
    this.findings = findings;
  }

  /** Runs {@link #auditCluster} and then checks the history. */
  public static CheckReport checkHistory(
      Path historyDirectory, Population population, Instant loadedAt, ClusterReader reader) {
    return checkHistory(
        historyDirectory, population, loadedAt, auditCluster(historyDirectory, population, reader));
  }

  /** Reads the running cluster back, and adds those reads to the history. */
  public static Findings auditCluster(
      Path historyDirectory, Population population, ClusterReader reader) {
    var findings = new Findings();
    try (History history = History.open(historyDirectory);
        var writer = new HistoryWriter(historyDirectory)) {
      List<Operation> operations = Operation.createAll(history);
      new Audit(reader, writer, findings)
          .readCluster(operations, new Members(operations, population));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot record the audit in " + historyDirectory, e);
    }
    return findings;
  }

  /**
   * Checks a history without a cluster; it must hold a read of the signing keys.
   *
   * @param loadedAt the system time by which all of {@code population} was acknowledged
   * @param findings those of the audit, which the report includes
   */
  public static CheckReport checkHistory(
      Path directory, Population population, Instant loadedAt, Findings findings) {
    try (History history = History.open(directory)) {
      List<Operation> operations = Operation.createAll(history);
      new Checker(operations, Catalog.create(operations, population, Micros.of(loadedAt)), findings)
          .runChecks(directory);
      return findings.toReport();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write temporary files in " + directory, e);
    }
  }

  private void runChecks(Path temporaryDirectory) throws IOException {
    findings.addCount("attempts", operations.size());
    findings.addCount(
        "unknownOutcomes",
        operations.stream().filter(operation -> operation.getAttempt().isOutcomeUnknown()).count());
    operations.forEach(this::checkStatus);
    List<Read> reads = Read.collectAll(operations);
    var timeCheck = new TimeCheck(findings);
    timeCheck.checkRealTimeOrder(operations);
    timeCheck.checkRepeatedReads(reads);
    Map<String, List<Read>> readsByGroup = routeReads(reads);

    long historyBytes =
        operations.stream()
            .mapToLong(operation ->
                operation.entry().request().bytes().byteSize()
                    + operation.entry().reply().bytes().byteSize())
            .sum();
    int shardCount = Math.clamp(historyBytes / HISTORY_BYTES_PER_SHARD, 4, 1024);
    try (var events = new Shuffle<>(GroupEvents::parse, temporaryDirectory, shardCount);
        var assignments =
            new Shuffle<RowRouter.Assignment>(
                bytes -> Json.parse(bytes, RowRouter.Assignment.class),
                temporaryDirectory,
                shardCount / 4)) {
      readsByGroup.keySet().forEach(groupId -> emitEvents(events, groupId, List.of(), List.of()));
      var keys = new SigningKeys(operations);
      List.copyOf(
              operations.stream()
                  .filter(operation -> operation.matches(Route.SYNC))
                  .collect(Collectors.groupingBy(operation -> operation.route().id()))
                  .entrySet())
          .parallelStream()
          .forEach(device -> checkDevice(device.getKey(), device.getValue(), keys, events));

      var router = new RowRouter(catalog, observedGroupIds, events);
      operations.stream()
          .filter(operation -> operation.matches(Route.OBSERVATIONS))
          .toList()
          .parallelStream()
          .forEach(
              operation -> findings.addCount("rowsSent", router.routeRows(operation, assignments)));
      assignments.forEachGroup((_, record) -> router.routeReassignments(record));

      var groupCheck = new GroupCheck(catalog, syncsByDevice, findings);
      events.forEachGroup((groupId, parts) ->
          groupCheck.checkGroup(groupId, parts, readsByGroup.getOrDefault(groupId, List.of())));
    }
  }

  private void checkStatus(Operation operation) {
    Route route = operation.route();
    if (operation.mayHaveCommitted() && operation.matches("POST /v1/rules/activate")) {
      throw new IllegalArgumentException("The model does not cover " + route.template());
    }
    if (operation.getAttempt().status() == 404) {
      long time =
          route.query().containsKey("asOf")
              ? Micros.parse(route.query().get("asOf"))
              : operation.floor();
      IdentityChange change = catalog.members().getChanges().get(route.id());
      boolean exists =
          operation.matches(Read.TRACE)
              ? change != null && change.time() <= time
              : route.template().startsWith("GET /v1/members/{id}")
                  && time >= catalog.loadedAt()
                  && catalog.members().findState(route.id(), time).isPresent();
      if (exists) {
        findings.reportViolation(
            Violation.Kind.LOST_WRITE, operation + " did not find an acknowledged resource");
      }
    }
  }

  /** Checks the reads of sources, and returns the other modelled reads by group. */
  private Map<String, List<Read>> routeReads(List<Read> reads) {
    Map<String, List<Read>> readsByGroup = new HashMap<>();
    for (Read read : reads) {
      String id = read.getRoute().id();
      Optional<String> memberId =
          switch (read.getRoute().template()) {
            case Read.FACTS, Read.RECOMMENDATIONS, Read.ACTIONS -> Optional.of(id);
            case Read.TRACE ->
                Optional.ofNullable(catalog.members().getChanges().get(id))
                    .map(IdentityChange::fromMemberId);
            default -> Optional.empty();
          };
      if (read.getRoute().template().equals(Read.SOURCES)) {
        new ReadCheck(catalog, findings).checkSources(read);
      } else if (memberId.isPresent() && read.getTime() >= catalog.loadedAt()) {
        readsByGroup
            .computeIfAbsent(catalog.members().getGroupId(memberId.get()), _ -> new ArrayList<>())
            .add(read);
      }
    }
    return readsByGroup;
  }

  private void checkDevice(
      String deviceId, List<Operation> syncs, SigningKeys keys, Shuffle<GroupEvents> events) {
    List<SyncAttempt> attempts = SyncAttempt.parseAll(syncs);
    syncsByDevice.put(deviceId, DeviceSyncs.of(attempts, catalog.members()));
    SequenceCheck.checkSequences(deviceId, attempts, findings).stream()
        .collect(
            Collectors.groupingBy(sent -> Objects.requireNonNullElse(sent.action().memberId(), "")))
        .forEach((memberId, actions) -> emitEvents(events, memberId, actions, List.of()));
    new PackageCheck(deviceId, catalog, keys, findings)
        .checkPackages(attempts).stream()
            .collect(Collectors.groupingBy(ShownState::memberId))
            .forEach((memberId, packages) -> emitEvents(events, memberId, List.of(), packages));
  }

  private void emitEvents(
      Shuffle<GroupEvents> events,
      String memberId,
      List<SentAction> actions,
      List<ShownState> packages) {
    String groupId = catalog.members().getGroupId(memberId);
    observedGroupIds.add(groupId);
    events.add(new GroupEvents(groupId, List.of(), actions, packages));
  }
}
