package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.server.replica.StoreDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Grows a cluster of processes from one node, and then adds and removes nodes among three to seven.
 * A seeded fault interrupts every change, while facts are written.
 */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
@EnabledIfSystemProperty(named = "faults.changeCount", matches = "\\d+")
class RandomNodeChangesTest {
  private static final long SEED = Long.getLong("faults.seed", 1);
  private static final int MAX_NODE_COUNT = 7;

  private enum Fault {
    KILL,
    KILL_ALL,
    PAUSE,
    OLD_DISK,
    EMPTY_DISK
  }

  private final Random random = new Random(new SplittableRandom(SEED).nextLong());
  private final List<String> memberIds = new ArrayList<>(List.of("n1"));
  @TempDir Path directory;

  @Test
  void everyChangeEndsWithALeaderAndAllAcknowledgedFacts() throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      try {
        cluster.startProcess(
            MAX_NODE_COUNT,
            "--partitions=4",
            "--heap-mib=384",
            "--memory-budget-mib=64",
            "--set=flushIntervalMiB=1",
            "--set=logRetentionMiB=1");
        var writer = new FactWriter(cluster.getTransport(), cluster.readConfig("n1").adminToken());
        injectFault(Fault.KILL, "n1");
        for (int round = 0; round < Integer.getInteger("faults.changeCount"); round++) {
          runChange(writer);
          Instant asOf = writer.writeBatch();
          for (String nodeId : memberIds) {
            cluster.waitForStatus(
                nodeId,
                status ->
                    status.path("settled").asBoolean()
                        && status.path("waitingFor").isEmpty()
                        && status.path("voterCount").asInt() == (memberIds.size() < 5 ? 3 : 5));
            writer.assertFacts(cluster, nodeId, asOf);
          }
        }
      } finally {
        runCommand("cluster", "stop", "--dir", directory);
      }
    }
  }

  private void runChange(FactWriter writer) throws Exception {
    // Until the first growth is complete, the disk of n1 is the only copy.
    List<Fault> faults =
        memberIds.size() == 1
            ? List.of(Fault.KILL, Fault.KILL_ALL, Fault.PAUSE)
            : List.of(Fault.values());
    Fault fault = faults.get(random.nextInt(faults.size()));
    String victimId = memberIds.get(random.nextBoolean() ? 0 : random.nextInt(memberIds.size()));
    int delayMillis = random.nextInt(8_000);
    List<String> change = chooseChange();
    System.out.printf(
        "seed %d: %s, with %s of %s after %d ms%n", SEED, change, fault, victimId, delayMillis);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> changing = threads.submit(() -> runUntilSuccess(change));
      Future<?> failing =
          threads.submit(() -> {
            Thread.sleep(delayMillis);
            injectFault(fault, victimId);
            return fault;
          });
      while (!changing.isDone() || !failing.isDone()) {
        try {
          writer.writeBatch();
        } catch (UnavailableException _) {
          // The next call sends the same batch again.
        }
        Thread.sleep(200);
      }
      changing.get();
      failing.get();
    }
    runUntilSuccess(List.of("start", "--timeout=120"));
  }

  private List<String> chooseChange() {
    int count =
        random
            .ints(3, MAX_NODE_COUNT + 1)
            .filter(n -> n != memberIds.size())
            .findFirst()
            .orElseThrow();
    var command =
        new ArrayList<>(
            List.of("nodes", count > memberIds.size() ? "add" : "remove", "--timeout=120"));
    for (int number = 1; memberIds.size() < count; number++) {
      if (!memberIds.contains("n" + number)) {
        memberIds.add("n" + number);
        command.add("n" + number);
      }
    }
    while (memberIds.size() > count) {
      command.add(memberIds.remove(random.nextInt(memberIds.size())));
    }
    return command;
  }

  private void injectFault(Fault fault, String nodeId) throws Exception {
    if (fault == Fault.PAUSE) {
      List<ProcessHandle> paused = findProcesses(nodeId);
      sendSignal("STOP", paused);
      Thread.sleep(3_000);
      sendSignal("CONT", paused);
      return;
    }
    String victims = fault == Fault.KILL_ALL ? "" : nodeId;
    for (ProcessHandle process :
        findProcesses(victims).stream().filter(ProcessHandle::destroyForcibly).toList()) {
      process.onExit().join();
    }
    Path data = directory.resolve(nodeId, "data");
    Path oldCopy = directory.resolve(nodeId, "old-data");
    if (Files.exists(data) && !Files.exists(oldCopy)) {
      Fixture.copyTree(data, oldCopy);
    }
    if (fault == Fault.OLD_DISK || fault == Fault.EMPTY_DISK) {
      StoreDirectory.deleteRecursively(data);
    }
    if (fault == Fault.OLD_DISK) {
      Files.move(oldCopy, data);
    }
    runUntilSuccess(List.of("start", "--no-wait"));
  }

  /** Returns this test's child processes whose configuration is under {@code subdirectory}. */
  private List<ProcessHandle> findProcesses(String subdirectory) {
    String prefix = directory.resolve(subdirectory) + "/";
    return ProcessHandle.current()
        .children()
        .filter(child ->
            child.info().arguments().stream()
                .flatMap(Arrays::stream)
                .anyMatch(argument -> argument.startsWith(prefix)))
        .toList();
  }

  private static void sendSignal(String signal, List<ProcessHandle> processes) throws Exception {
    for (ProcessHandle process : processes) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start().waitFor();
    }
  }

  /** A command fails if it meets a fault, or another command of this process holds the lock. */
  private void runUntilSuccess(List<String> arguments) {
    Object[] command =
        Stream.of(List.of("cluster"), arguments, List.of("--dir", directory))
            .flatMap(List::stream)
            .toArray();
    EmbeddedCluster.POLLING.waitForValue(
        arguments + " succeeds", () -> runCommand(command), result -> result.exitCode() == 0);
  }
}
