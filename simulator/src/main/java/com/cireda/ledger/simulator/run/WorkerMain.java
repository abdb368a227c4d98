package com.cireda.ledger.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.Worker;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;

/**
 * The body of a worker process. It exchanges one JSON document per line with its parent: it reads a
 * {@link WorkerTask}, answers with an empty {@link Measurement} when prepared, then answers each
 * {@link Phase} with its measurement, and exits at the end of its input.
 */
public final class WorkerMain {
  private WorkerMain() {}

  public static void runWorker(InputStream input, PrintStream output)
      throws IOException, InterruptedException {
    // Without this, a worker would keep retrying after its parent was killed.
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> {
          var _ = parent.onExit().thenRun(() -> Runtime.getRuntime().halt(1));
        });
    var lines = new BufferedReader(new InputStreamReader(input, UTF_8));
    WorkerTask task = Json.MAPPER.readValue(lines.readLine(), WorkerTask.class);
    try (Worker worker = task.prepareWorker()) {
      writeLine(Measurement.merge(List.of()), output);
      for (String line; (line = lines.readLine()) != null; ) {
        Phase phase = Json.MAPPER.readValue(line, Phase.class);
        var meter = new Meter(phase.start());
        Duration cpuBefore = readCpuTime();
        worker.runPhase(phase, meter);
        meter.addCount(
            task.feedName() == null ? "workerCpuMillis.tablets" : "workerCpuMillis.feeds",
            readCpuTime().minus(cpuBefore).toMillis());
        writeLine(meter.toMeasurement(), output);
      }
    }
  }

  static void writeLine(Object message, OutputStream output) throws IOException {
    output.write(Json.encode(message));
    output.write('\n');
    output.flush();
  }

  private static Duration readCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
