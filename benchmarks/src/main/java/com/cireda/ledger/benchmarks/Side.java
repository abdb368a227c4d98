package com.cireda.ledger.benchmarks;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/** One of the compared systems. Between runs it has no process running. */
interface Side {
  /** Adds each {@link Figure} and its details to {@code run}, which keeps them on a failure. */
  void measureRun(int seed, ObjectNode run) throws IOException, InterruptedException;
}
