package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How and where a scenario runs.
 *
 * @param clusterDirectory null for a temporary cluster
 * @param basePort null for any free range
 * @param firstCpu the first CPU of the pinned nodes; null for the first that this process may use
 * @param loadCpus the workers' CPUs as a taskset list; null for those after the nodes' CPUs
 * @param shard this machine's part of the load
 * @param startAt the start of the timed part; null for as soon as the workers are ready
 */
public record SimulationOptions(
    Scenario scenario,
    long seed,
    @Nullable Path clusterDirectory,
    @Nullable Integer basePort,
    @Nullable Integer firstCpu,
    @Nullable String loadCpus,
    Set<Step> steps,
    Slice shard,
    @Nullable Instant startAt) {

  /** The steps of a simulation, in order. */
  public enum Step {
    /** Loads the population, unless the cluster already has it. */
    LOAD,
    /** Prepares the devices and runs the timed part. */
    RUN,
    /** Checks the histories of all shards and runs against the model. */
    CHECK
  }

  public SimulationOptions {

    if (shard.count() > 1 && clusterDirectory == null) {
      throw new IllegalArgumentException("--shard-count above 1 needs --dir");
    }
  }
}
