package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.run.TemporaryCluster;
import com.cireda.ledger.simulator.scenario.Event;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random faults on a cluster of its own, whose directory is kept after a failure. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
@EnabledIfSystemProperty(named = "faults.seconds", matches = "\\d+")
class LongFaultTest {
  private static final Duration DURATION = Duration.ofSeconds(Long.getLong("faults.seconds", 0));
  private static final long SEED = Long.getLong("faults.seed", 1);
  private static final int NODE_COUNT = Integer.getInteger("faults.nodeCount", 3);
  private static final int CLIENT_COUNT = Integer.getInteger("faults.clientCount", 2);
  private static final List<Event.Fault> FAULTS =
      Stream.of(Event.Fault.values())
          .filter(fault -> fault.name().matches(System.getProperty("faults.kinds", ".*")))
          .toList();

  private final Random random = new Random(SEED);
  private TemporaryCluster cluster;
  private ClusterProcesses processes;
  private FaultSequence faults;

  @BeforeEach
  void startCluster() throws Exception {
    createCluster();
    processes.startBehindProxy(
        NODE_COUNT,
        List.of(
            "--nodes=" + NODE_COUNT,
            "--base-port=" + processes.reserveBasePort(),
            "--partitions=8",
            "--heap-mib=1024",
            "--memory-budget-mib=256",
            // Small, so that nodes also recover from flushed stores and from copies.
            "--set=flushIntervalMiB=1",
            "--set=logRetentionMiB=4"));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
    processes.close();
  }

  @Test
  void promisesHoldUnderRandomFaults() throws Exception {
    Workloads.assertNoViolation(
        readClusterFile(),
        SEED,
        CLIENT_COUNT,
        () -> faults.injectRandomFaults(FAULTS, DURATION),
        () -> {});
    cluster.deleteOnClose();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tabletsThatAreAheadOfARestoredBackupResendEachActionOnce(boolean keepsTokens)
      throws Exception {
    List<RestoredTablet> tablets = new ArrayList<>();
    List<String> backupOutput = new ArrayList<>();
    Map<String, JsonNode> answersByPath = new HashMap<>();
    Instant restoreTime;
    try (var runner = new WorkloadRunner(readClusterFile(), SEED)) {
      RecordingClient client = runner.createRound("setup").client();
      Feed lab = Feed.register(client, "lab", "lab");
      for (int index = 0; index < 8 * CLIENT_COUNT; index++) {
        tablets.add(new RestoredTablet(runner.createRound("tablet-" + index), lab));
      }
      runTablets(
          tablets,
          () -> {
            faults.injectRandomFaults(FAULTS, DURATION.dividedBy(4));
            backupOutput.addAll(createBackup());
            faults.injectRandomFaults(FAULTS, DURATION.dividedBy(4));
          });
      for (RestoredTablet tablet : tablets) {
        for (String resource : List.of("facts", "recommendations", "actions")) {
          String path =
              "/v1/members/%s/%s?asOf=%s"
                  .formatted(tablet.getMemberId(), resource, backupOutput.getLast());
          answersByPath.put(path, client.read(path).requireBody());
        }
      }
      restoreTime = Outcome.parseTime(client.read(lab.getPath()).requireBody(), "asOf");
    }
    restoreBackup(backupOutput.getFirst(), keepsTokens);
    try (var transport = new Transport(readClusterFile().toTransportOptions())) {
      new AdminClient(transport, readClusterFile().adminToken())
          .post("/v1/admin/restore/confirmation", Map.of());
    }
    if (!keepsTokens) {
      try (var runner = new WorkloadRunner(readClusterFile(), SEED)) {
        RecordingClient client = runner.createRound("registration").client();
        tablets.forEach(tablet -> tablet.replaceToken(client));
      }
    }

    runTablets(tablets, () -> faults.injectRandomFaults(FAULTS, DURATION.dividedBy(2)));

    try (var runner = new WorkloadRunner(readClusterFile(), SEED);
        var transport = new Transport(readClusterFile().toTransportOptions())) {
      RecordingClient client = runner.createRound("audit").client();
      Instant backupTime = Instant.parse(backupOutput.getLast());
      long lostCount = 0;
      for (RestoredTablet tablet : tablets) {
        lostCount += tablet.assertDecisionsSaved(transport, client, backupTime, restoreTime);
      }
      assertThat(lostCount).as("acknowledged actions that the backup lacked").isPositive();
      answersByPath.forEach(
          (path, answer) -> assertThat(client.read(path).body()).isEqualTo(answer));
      client.assertAnswersUnchanged();
      System.out.printf("%d tablets resent %d acknowledged actions%n", tablets.size(), lostCount);
    }
    cluster.deleteOnClose();
  }

  private void createCluster() throws IOException {
    cluster = new TemporaryCluster(JavaProcesses::createBuilder);
    processes = new ClusterProcesses(JavaProcesses::createBuilder, cluster.getDirectory());
    faults = new FaultSequence(cluster.getDirectory(), processes, random);
  }

  private ClusterFile readClusterFile() throws IOException {
    return ClusterFile.read(cluster.getDirectory());
  }

  /** Returns the backup's directory and system time. */
  private List<String> createBackup() {
    CommandResult result =
        CommandResult.runCommand(
            "cluster", "backup", "--dir", cluster.getDirectory(), "--node=n2", "b1");
    return List.of(result.requireSuccess().output().strip().split("  as of ", -1));
  }

  /** Replaces the cluster by one that has the content of {@code backupDirectory}. */
  private void restoreBackup(String backupDirectory, boolean keepsTokens)
      throws IOException, InterruptedException {
    try (var _ = processes;
        TemporaryCluster original = cluster) {
      original.stopNodes();
      createCluster();
      CommandResult.runCommand(
              "cluster",
              "restore",
              "--backup=" + backupDirectory,
              "--definition=" + original.getDirectory().resolve("definition.json"),
              "--keep-tokens=" + keepsTokens,
              "--dir=" + cluster.getDirectory(),
              "--nodes=" + NODE_COUNT,
              "--base-port=" + processes.reserveBasePort())
          .requireSuccess();
      original.deleteOnClose();
    }
    processes.startBehindProxy(NODE_COUNT, List.of("--heap-mib=1024"));
  }

  private void runTablets(List<RestoredTablet> tablets, TaskGroup.Task injectFaults)
      throws IOException, InterruptedException {
    var isInjecting = new AtomicBoolean(true);
    try (var transport = new Transport(readClusterFile().toTransportOptions());
        var tasks = new TaskGroup()) {
      tablets.forEach(
          tablet -> tasks.startTask(() -> tablet.recordDecisions(transport, isInjecting::get)));
      injectFaults.run();
      isInjecting.set(false);
      tasks.awaitAll();
    }
  }
}
