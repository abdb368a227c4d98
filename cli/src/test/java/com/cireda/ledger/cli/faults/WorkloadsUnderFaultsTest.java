package com.cireda.ledger.cli.faults;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.scenario.Event;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A short run of the workloads; {@link LongFaultTest} has the long one. */
class WorkloadsUnderFaultsTest {
  private static final long SEED = 1;

  private SharedCluster cluster;

  @RegisterExtension
  final BeforeEachCallback clusterStart = context -> cluster = SharedCluster.getRunning(context);

  @Test
  void promisesHoldWhileTheLeaderIsPausedAndThenLosesItsDisk() throws Exception {
    Path directory = cluster.getDirectory();
    try (var processes = new ClusterProcesses(JavaProcesses::createBuilder, directory)) {
      var faults = new FaultSequence(directory, processes, new Random(SEED));
      Workloads.assertNoViolation(
          cluster.readClusterFile(),
          SEED,
          1,
          () -> {
            for (Event.Fault fault : List.of(Event.Fault.PAUSE, Event.Fault.WIPE)) {
              faults.injectFault(fault, FaultSequence.Target.LEADER, Duration.ofSeconds(2));
            }
          },
          cluster::startNodes);
    }
  }
}
