package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.simulator.measure.TaskGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** The checks of the promises that the history checker does not model. */
final class Workloads {
  private Workloads() {}

  /**
   * Runs {@code clientCount} clients of each workload that allows several, during {@code faults}.
   * Their last rounds end during {@code recovery}, after which every node must serve.
   */
  static void assertNoViolation(
      ClusterFile cluster,
      long seed,
      int clientCount,
      TaskGroup.Task faults,
      TaskGroup.Task recovery)
      throws IOException, InterruptedException {
    try (var runner = new WorkloadRunner(cluster, seed);
        var tasks = new TaskGroup()) {
      Map<String, Workload> workloads = createWorkloads(runner.createRound("faults"), clientCount);
      var isInjecting = new AtomicBoolean(true);
      workloads.forEach((name, workload) ->
          tasks.startTask(() -> runner.runRounds(name, workload, isInjecting::get)));
      try {
        faults.run();
      } finally {
        isInjecting.set(false);
        recovery.run();
        tasks.awaitAll();
        workloads.forEach(runner::finishWorkload);
      }
      runner.checkRoundsAgain();

      System.out.println(runner.formatCounts());
      List<String> violations = runner.getViolations();
      Path file = Files.write(Path.of("target", "fault-violations-" + seed + ".txt"), violations);
      assertThat(violations.stream().limit(3)).as("violations; %s has all", file).isEmpty();
    }
  }

  private static Map<String, Workload> createWorkloads(Round setup, int clientCount) {
    RecordingClient client = setup.client();
    Feed lab = Feed.register(client, "faults-lab", "lab");
    Feed claims = Feed.register(client, "faults-claims", "claims");
    Feed quarantined = Feed.register(client, "faults-quarantined", "lab");
    Map<String, Workload> workloads = new TreeMap<>();
    workloads.put("rules", new RuleActivationWorkload(setup, lab));
    workloads.put("keys", new KeyRotationWorkload(setup, lab));
    workloads.put("audit", new AuditWorkload(lab));
    Map.<String, Function<Round, RefusalWorkload.Write>>of(
            "enrollment", round -> RefusalWorkload.createEnrollment(round, lab),
            "batch", round -> RefusalWorkload.createBatch(round, quarantined),
            "merge", round -> RefusalWorkload.createMerge(round, lab),
            "revocation", RefusalWorkload::createRevocation)
        .forEach((name, write) -> workloads.put("refusals-" + name, new RefusalWorkload(write)));
    for (int index = 0; index < clientCount; index++) {
      Feed ownFeed = Feed.register(client, "faults-claims-" + index, "claims");
      workloads.put("quarantine-" + index, new QuarantineWorkload(ownFeed));
      workloads.put("writers-" + index, new CompetingWriterWorkload(lab, claims));
      workloads.put(
          "matching-" + index,
          new MatchingWorkload(Feed.register(client, "faults-matching-" + index, "lab")));
      workloads.put("overwrites-" + index, new OverwriteWorkload());
      workloads.put(
          "reissues-" + index,
          new ReissueWorkload(Feed.register(client, "faults-lab-" + index, "lab")));
      workloads.put("reviews-" + index, new ReviewWorkload(lab));
      workloads.put("revocations-" + index, new RevocationWorkload(lab));
    }
    return workloads;
  }
}
