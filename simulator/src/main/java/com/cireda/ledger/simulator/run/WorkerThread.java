package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.measure.Worker;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** A worker in the coordinator's process, which saves the start and warm-up of a JVM. */
final class WorkerThread implements WorkerHandle {
  private final TaskGroup preparation = new TaskGroup();
  private final CompletableFuture<Worker> worker = new CompletableFuture<>();

  WorkerThread(WorkerTask task) {
    preparation.startTask(() -> worker.complete(task.prepareWorker()));
  }

  @Override
  public void awaitPrepared() throws IOException, InterruptedException {
    preparation.awaitAll();
  }

  @Override
  public Measurement runPhase(Phase phase) throws IOException, InterruptedException {
    var meter = new Meter(phase.start());
    worker.resultNow().runPhase(phase, meter);
    return meter.toMeasurement();
  }

  @Override
  public void finishWork() throws IOException {
    worker.resultNow().close();
  }

  /** A phase runs on its caller's thread, so only the preparation is left to interrupt. */
  @Override
  public void abortWork() {
    preparation.close();
  }
}
