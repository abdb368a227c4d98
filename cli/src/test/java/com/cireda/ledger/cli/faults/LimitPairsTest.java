package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Pairs of {@link LimitLoads}, and then a restart of every node. */
@Order(SharedCluster.BEFORE_START)
class LimitPairsTest extends SmallHeapTestBase {
  @Test
  void pairsOfLimitsThenRestart() throws Exception {
    var random = new Random(SEED);
    var loads = new ArrayList<>(LimitLoads.createLoads(client, random));
    Collections.shuffle(loads, random);
    for (List<Runnable> pair : Lists.partition(loads, 2)) {
      try (var running = new TaskGroup()) {
        pair.forEach(load -> running.startTask(load::run));
        running.awaitAll();
      }
    }
    assertThat(listExitedNodes()).isEmpty();
    for (ProcessHandle node : processes.findProcesses().values()) {
      node.destroyForcibly();
      node.onExit().join();
    }
    processes.startNodes(List.of("--timeout=300"));
    assertThat(feed.createTablet("a").uploadActions(1, "")).isEqualTo("applied");
  }
}
