package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The division of the CPUs that this process may use between nodes and workers.
 *
 * @param firstCpu the first CPU of the first node; the other nodes follow consecutively
 * @param cpusPerNode 0 if the nodes are not pinned
 * @param loadCpus a taskset list, or null if the workers are not pinned
 */
public record CpuLayout(int firstCpu, int cpusPerNode, @Nullable String loadCpus) {
  private static final int MIN_LOAD_CPU_COUNT = 2;
  private static final String AFFINITY_FIELD = "Cpus_allowed_list:";

  /** Returns the layout of a simulation that starts {@code cluster} with default options. */
  public static CpuLayout computeDefault(Scenario.Cluster cluster) throws IOException {
    List<Integer> cpus = readAllowedCpus();
    return divideCpus(cpus, cpus.getFirst(), cluster.cpusPerNode(), cluster.nodeCount());
  }

  static CpuLayout computeLayout(SimulationOptions options, int localNodeCount) throws IOException {
    List<Integer> cpus = readAllowedCpus();
    int firstCpu = Objects.requireNonNullElse(options.firstCpu(), cpus.getFirst());
    int cpusPerNode = options.scenario().cluster().cpusPerNode();
    if (options.loadCpus() != null) {
      return new CpuLayout(firstCpu, localNodeCount > 0 ? cpusPerNode : 0, options.loadCpus());
    }
    return divideCpus(cpus, firstCpu, cpusPerNode, localNodeCount);
  }

  /** Pins nodes and workers apart if {@code cpus} suffice for both. */
  static CpuLayout divideCpus(List<Integer> cpus, int firstCpu, int cpusPerNode, int nodeCount) {
    int firstLoadCpu = firstCpu + nodeCount * cpusPerNode;
    List<String> loadCpus =
        cpus.stream().filter(cpu -> cpu >= firstLoadCpu).map(String::valueOf).toList();
    return firstLoadCpu > firstCpu
            && IntStream.range(firstCpu, firstLoadCpu).allMatch(cpus::contains)
            && loadCpus.size() >= MIN_LOAD_CPU_COUNT
        ? new CpuLayout(firstCpu, cpusPerNode, String.join(",", loadCpus))
        : new CpuLayout(firstCpu, 0, null);
  }

  /** Parses a list such as {@code 0-3,8}. */
  static List<Integer> parseCpuList(String text) {
    return Stream.of(text.strip().split(","))
        .map(range -> Stream.of(range.split("-")).map(Integer::valueOf).toList())
        .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
        .toList();
  }

  /** A child that taskset pins can leave its parent's affinity mask, so the layout must not. */
  private static List<Integer> readAllowedCpus() throws IOException {
    Path file = Path.of("/proc/self/status");
    return (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
        .stream()
            .filter(line -> line.startsWith(AFFINITY_FIELD))
            .map(line -> parseCpuList(line.substring(AFFINITY_FIELD.length())))
            .findFirst()
            .orElse(
                IntStream.range(0, Runtime.getRuntime().availableProcessors()).boxed().toList());
  }
}
