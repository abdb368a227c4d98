package com.cireda.ledger.simulator.measure;

import java.io.IOException;

/** The result of a scenario. */
public interface SimulationReport {
  boolean hasViolation();

  String toJson() throws IOException;

  String toSummary();
}
