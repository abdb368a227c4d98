package com.cireda.ledger.benchmarks;

import com.cireda.ledger.simulator.scenario.Scenario;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Map;

/** One of the compared systems. Between runs it has no process running. */
interface Side {
  /**
   * Adds the figures and their details to the run of each client, which keeps them on a failure.
   */
  void measureRun(int seed, Map<Scenario.Client, ObjectNode> runs)
      throws IOException, InterruptedException;
}
