package com.cireda.ledger.simulator.measure;

import java.io.IOException;

/** The load of one worker. Its constructor does the untimed preparation. */
public interface Worker extends AutoCloseable {
  /** Offers this worker's part of the load and returns when all of it is acknowledged. */
  void runPhase(Phase phase, Meter meter) throws IOException, InterruptedException;

  @Override
  void close() throws IOException;
}
