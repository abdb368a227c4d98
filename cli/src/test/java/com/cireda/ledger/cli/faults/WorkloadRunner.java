package com.cireda.ledger.cli.faults;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.measure.TaskGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Runs the rounds of workloads, and collects each failed assertion with its round's record. */
final class WorkloadRunner implements AutoCloseable {
  private static final int FINAL_CHECK_CONCURRENCY = 16;

  /** So short that most requests of the client SDK have a late attempt. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(5);

  private final ClusterFile cluster;
  private final Transport transport;
  private final long seed;
  private final Queue<Round> passedRounds = new ConcurrentLinkedQueue<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();

  WorkloadRunner(ClusterFile cluster, long seed) {
    this.cluster = cluster;
    this.seed = seed;
    transport =
        new Transport(cluster.toTransportOptions().withFailover(HEDGE_DELAY, Duration.ZERO));
  }

  Round createRound(String id) {
    var random = new Random(Objects.hash(seed, id));
    // The client has its own generator, because its number of attempts is not reproducible.
    var client = new RecordingClient(transport, cluster, new Random(random.nextLong()));
    return new Round(id, random, client, new ArrayList<>());
  }

  /** Runs at least one round, and more while {@code shouldContinue} holds. */
  void runRounds(String name, Workload workload, BooleanSupplier shouldContinue)
      throws InterruptedException {
    for (int index = 0; index == 0 || shouldContinue.getAsBoolean(); index++) {
      Round round = createRound(name + "-" + index);
      if (runCheck(round, () -> workload.runRound(round))) {
        passedRounds.add(round);
      }
      Thread.sleep(workload.getRoundInterval());
    }
  }

  /** Repeats each round's reads on every node, and runs its final checks. */
  void checkRoundsAgain() throws IOException, InterruptedException {
    TaskGroup.runForEach(
        passedRounds,
        FINAL_CHECK_CONCURRENCY,
        round ->
            runCheck(
                round,
                () -> {
                  round.client().assertAnswersUnchanged();
                  round.finalChecks().forEach(Runnable::run);
                }));
  }

  void finishWorkload(String name, Workload workload) {
    Round round = createRound(name + "-end");
    runCheck(round, () -> workload.finish(round.client()));
  }

  List<String> getViolations() {
    return List.copyOf(violations);
  }

  String formatCounts() {
    Map<String, Integer> roundCounts = new TreeMap<>();
    Map<Integer, Integer> attemptCounts = new TreeMap<>();
    for (Round round : passedRounds) {
      roundCounts.merge(round.id().split("-", -1)[0], 1, Integer::sum);
      round
          .client()
          .getExchanges()
          .forEach(exchange -> attemptCounts.merge(exchange.status(), 1, Integer::sum));
    }
    return "rounds %s, attempts by status %s, %d violations"
        .formatted(roundCounts, attemptCounts, violations.size());
  }

  private boolean runCheck(Round round, Runnable check) {
    try {
      check.run();
      return true;
    } catch (AssertionError | RuntimeException e) {
      String record =
          round.client().getExchanges().stream()
              .map(String::valueOf)
              .collect(Collectors.joining("\n"));
      violations.add("Round %s: %s\n%s".formatted(round.id(), e, record));
      return false;
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
