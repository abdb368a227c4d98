package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Kills a cluster of processes, and starts it with a seeded fault on one kind of file of some of
 * its nodes. It must serve every acknowledged fact, or say why it does not.
 */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class FileFaultTest {
  private static final long SEED = Long.getLong("faults.seed", 1);
  private static final int FIRST_ROUND = Integer.getInteger("faults.firstRound", 0);
  private static final int ROUND_COUNT = Integer.getInteger("faults.roundCount", 4);
  private static final Duration CALL_FAULT_DURATION = Duration.ofSeconds(3);
  private static final List<String> FILE_REGEXES =
      List.of(
          "log_inprogress_[0-9]+",
          "log_[0-9]+-[0-9]+",
          "raft-meta",
          "raft-meta.conf",
          "configuration",
          "snapshot.[0-9_]+",
          "snapshot.[0-9_]+.md5",
          "commit-mark",
          "voters",
          "identity",
          "log/history",
          "stores/history",
          "[0-9]+.sst",
          "MANIFEST-[0-9]+",
          "CURRENT",
          "OPTIONS-[0-9]+",
          "opened");
  private static final Pattern REFUSAL_PATTERN =
      Pattern.compile("has no other copy|empty or damaged|waits? for recovery: ");

  private record Round(String fileRegex, FileFault fault) {}

  @TempDir Path directory;
  private EmbeddedCluster cluster;
  private FaultInjector injector;
  private FactWriter writer;
  private Random random;
  private List<String> nodeIds;
  private final Map<String, Process> processes = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void faultEndsInRecoveryOrARefusal(int nodeCount) throws Exception {
    runRounds(nodeCount, FILE_REGEXES);
  }

  private void runRounds(int nodeCount, List<String> fileRegexes) throws Exception {
    startCluster(nodeCount);
    var rounds = new ArrayList<Round>();
    fileRegexes.forEach(regex ->
        Stream.of(FileFault.values()).forEach(fault -> rounds.add(new Round(regex, fault))));
    Collections.shuffle(rounds, random);
    for (Round round : rounds.stream().skip(FIRST_ROUND).limit(ROUND_COUNT).toList()) {
      runRound(round);
    }
  }

  /** These files are not synced, so a power loss can leave any content in them. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void faultOfAnUnsyncedRecordEndsInRecoveryOrARefusal(int nodeCount) throws Exception {
    runRounds(nodeCount, List.of("stores/digests", "tables"));
  }

  @Test
  void storeThatStaysUnreadableIsCopied() throws Exception {
    startCluster(2);
    Instant asOf = writer.writeBatch();
    cluster.waitForStatus("n2", FileFaultTest::isHealthy);
    killNodes();
    Path store = cluster.readConfig("n2").dataDir().resolve("stores/partition-0");

    // The fault ends when the store's directory is replaced.
    startNodes(
        injector.createEnvironment(
            FileFault.FAIL_READS,
            "/n2/data/stores/partition-0/",
            Files.createFile(store.resolve("trigger"))));

    cluster.waitForStatus("n2", FileFaultTest::isHealthy);
    assertThat(store.resolve("trigger")).doesNotExist();
    writer.assertFacts(cluster, "n2", asOf);
  }

  @Test
  void startThatFailsOnAFullDiskIsRepeated() throws Exception {
    startCluster(1);
    Instant asOf = writer.writeBatch();
    killNodes();
    Path trigger = Files.createFile(directory.resolve("trigger"));
    var environment =
        new HashMap<>(injector.createEnvironment(FileFault.FAIL_WRITES, "/n1/data/", trigger));
    environment.put("FAULT_DISK_FULL", "1");

    startNodes(environment);
    EmbeddedCluster.POLLING.waitUntil(
        "n1 repeats its start",
        () -> contentOf(directory.resolve("n1.log").toFile()).contains("The start is repeated"));
    Files.delete(trigger);

    cluster.waitForStatus("n1", FileFaultTest::isHealthy);
    writer.assertFacts(cluster, "n1", asOf);
  }

  @AfterEach
  void stopCluster() throws IOException {
    try (var _ = cluster) {
      killNodes();
    }
  }

  private void startCluster(int nodeCount) throws Exception {
    injector = FaultInjector.compileLibrary(directory);
    random = new Random(new SplittableRandom(SEED * 3 + nodeCount).nextLong());
    nodeIds = IntStream.rangeClosed(1, nodeCount).mapToObj(number -> "n" + number).toList();
    cluster = new EmbeddedCluster(directory.resolve("cluster"));
    cluster.configureCluster(
        nodeCount,
        "configure",
        "--partitions=2",
        "--memory-budget-mib=64",
        "--set=flushIntervalMiB=1");
    startNodes(Map.of());
    writer = new FactWriter(cluster.getTransport(), cluster.readConfig("n1").adminToken());
  }

  private void runRound(Round round) throws Exception {
    // Makes the stores flush and the log truncate, so that each holds facts that the other lacks.
    writer.writePadding(2);
    Instant asOf = writer.writeBatch();
    killNodes();
    var shuffledIds = new ArrayList<>(nodeIds);
    Collections.shuffle(shuffledIds, random);
    List<String> victimIds = shuffledIds.subList(0, 1 + random.nextInt(nodeIds.size()));
    String pathRegex =
        "/(%s)/data/(.*/)?%s(.pending)?$".formatted(String.join("|", victimIds), round.fileRegex());
    System.out.printf("seed %d: %s on %s of %d nodes%n", SEED, round, victimIds, nodeIds.size());
    if (FileFault.DAMAGES.contains(round.fault())) {
      boolean hasIntactQuorum =
          nodeIds.size() == 3 ? victimIds.size() == 1 : !victimIds.contains("n1");
      startWithDamage(round.fault(), Pattern.compile(pathRegex), hasIntactQuorum);
    } else {
      startWithFailingCalls(round.fault(), pathRegex);
    }
    for (String nodeId : nodeIds) {
      cluster.waitForStatus(nodeId, FileFaultTest::isHealthy);
      writer.assertFacts(cluster, nodeId, asOf);
    }
  }

  /** After a refusal, starts the nodes on copies of their undamaged data. */
  private void startWithDamage(FileFault fault, Pattern pathPattern, boolean hasIntactQuorum)
      throws Exception {
    Path copy = directory.resolve("copy");
    Fixture.copyTree(cluster.getDirectory(), copy);
    try (Stream<Path> files = Files.walk(cluster.getDirectory())) {
      for (Path file :
          files.filter(path -> pathPattern.matcher(path.toString()).find()).sorted().toList()) {
        fault.damageFile(file, new Random(random.nextLong()));
      }
    }
    startNodes(Map.of());
    if (!hasIntactQuorum && waitForRefusalOrHealth()) {
      killNodes();
      StoreDirectory.deleteRecursively(cluster.getDirectory());
      Files.move(copy, cluster.getDirectory());
      startNodes(Map.of());
    }
    StoreDirectory.deleteRecursively(copy);
  }

  /** Returns whether a node refuses. */
  private boolean waitForRefusalOrHealth() {
    List<JsonNode> statuses =
        EmbeddedCluster.POLLING.waitForValue(
            "the nodes are healthy, or one refuses",
            () -> nodeIds.stream().map(this::fetchStatus).toList(),
            all ->
                all.stream().allMatch(FileFaultTest::isHealthy)
                    || REFUSAL_PATTERN.matcher(all.toString()).find());
    statuses.forEach(status -> System.out.println("  waitingFor " + status.path("waitingFor")));
    return !statuses.stream().allMatch(FileFaultTest::isHealthy);
  }

  private void startWithFailingCalls(FileFault fault, String pathRegex) throws Exception {
    Path trigger = Files.createFile(directory.resolve("trigger"));
    startNodes(injector.createEnvironment(fault, pathRegex, trigger));
    for (String nodeId : nodeIds) {
      Process process = processes.get(nodeId);
      EmbeddedCluster.POLLING.waitUntil(
          nodeId + " answers or exits",
          () -> !process.isAlive() || !fetchStatus(nodeId).isMissingNode());
      if (!process.isAlive()) {
        assertThat(directory.resolve(nodeId + ".log")).content().contains("Input/output error");
        processes.remove(nodeId);
      }
    }
    Thread.sleep(CALL_FAULT_DURATION);
    Files.delete(trigger);
    startNodes(Map.of());
  }

  private JsonNode fetchStatus(String nodeId) {
    try {
      return cluster.fetchReply(cluster.readConfig(nodeId), "/v1/status");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isHealthy(JsonNode status) {
    return status.path("ready").asBoolean() && status.path("waitingFor").isEmpty();
  }

  private void startNodes(Map<String, String> environment) throws IOException {
    for (String nodeId : nodeIds) {
      if (!processes.containsKey(nodeId)) {
        var builder =
            JavaProcesses.createBuilder(
                List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"),
                List.of(
                    "node",
                    "--config",
                    cluster.getDirectory().resolve(nodeId, "node.json").toString()));
        builder.environment().putAll(environment);
        processes.put(
            nodeId,
            builder
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(nodeId + ".log").toFile())
                .start());
      }
    }
  }

  private void killNodes() {
    processes.values().forEach(Process::destroyForcibly);
    processes.values().forEach(process -> process.onExit().join());
    processes.clear();
  }
}
