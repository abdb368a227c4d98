package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Phase;
import java.io.IOException;

/** The coordinator's control of one worker, which starts its preparation when it is created. */
sealed interface WorkerHandle permits WorkerProcess, WorkerThread {
  void awaitPrepared() throws IOException, InterruptedException;

  Measurement runPhase(Phase phase) throws IOException, InterruptedException;

  /** Lets the worker complete its history file, and waits for that. */
  void finishWork() throws IOException, InterruptedException;

  /** Ends the worker at once, if it still runs. Its history file then stays incomplete. */
  void abortWork();
}
