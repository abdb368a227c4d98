package com.cireda.ledger.simulator.run;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.population.PopulationSpec;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The simulator's files inside a cluster directory. Their names are unique per shard, so the
 * directories of several machines merge by copying one over the other.
 */
record SimulationDirectory(Path root) {
  /** What a shard loaded; later runs must use the same sizes. */
  record Loaded(Scenario.Devices devices, PopulationSpec spec, Instant loadedAt, long factCount) {}

  /** One shard's part of a run. */
  record ShardResult(
      RunPlan plan, Slice shard, Map<String, Object> hardware, List<PhaseResult> phases) {}

  Path getHistoryDirectory() {
    return root.resolve("history");
  }

  void writeLoaded(Slice shard, Loaded loaded) throws IOException {
    writeFile("population-" + shard.index(), loaded);
  }

  /** Returns the sum of the shards' loads, if there are any. */
  Optional<Loaded> readLoaded() throws IOException {
    return readFiles("population-*", Loaded.class).stream()
        .reduce((first, second) -> {
          if (!first.spec().equals(second.spec())) {
            throw new IllegalArgumentException(
                "shards loaded different populations: %s and %s"
                    .formatted(first.spec(), second.spec()));
          }
          Instant loadedAt = Collections.max(List.of(first.loadedAt(), second.loadedAt()));
          return new Loaded(
              first.devices(), first.spec(), loadedAt, first.factCount() + second.factCount());
        });
  }

  /** Reserves the next run number, which stays used even if the run fails. */
  int reserveRunNumber() throws IOException {
    return reserveNumber("last-run");
  }

  /** Counts the checks for which the shards gather their files. */
  int reserveCheckNumber() throws IOException {
    return reserveNumber("last-check");
  }

  int readLastRunNumber() throws IOException {
    return readNumber("last-run");
  }

  private int reserveNumber(String name) throws IOException {
    int number = readNumber(name) + 1;
    writeFile(name, number);
    return number;
  }

  private int readNumber(String name) throws IOException {
    return readFiles(name, Integer.class).stream().findFirst().orElse(0);
  }

  void writeResult(ShardResult result) throws IOException {
    writeFile(
        "run-%d-shard-%d".formatted(result.plan().runNumber(), result.shard().index()), result);
  }

  List<ShardResult> readResults(int runNumber) throws IOException {
    return readFiles("run-%d-shard-*".formatted(runNumber), ShardResult.class);
  }

  private void writeFile(String name, Object value) throws IOException {
    Files.write(Files.createDirectories(root).resolve(name + ".json"), Json.encode(value));
  }

  private <T> List<T> readFiles(String glob, Class<T> type) throws IOException {
    List<T> values = new ArrayList<>();
    try (var files = Files.newDirectoryStream(Files.createDirectories(root), glob + ".json")) {
      for (Path file : files) {
        values.add(Json.MAPPER.readValue(file.toFile(), type));
      }
    }
    return values;
  }
}
