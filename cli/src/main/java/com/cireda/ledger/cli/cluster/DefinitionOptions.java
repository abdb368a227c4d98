package com.cireda.ledger.cli.cluster;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Options that set fields in the configuration of every node. */
final class DefinitionOptions {
  enum Clock {
    REAL,
    SIMULATED
  }

  @Option(
      names = "--clock",
      paramLabel = "real|simulated",
      description = "A simulated clock can be advanced through the API. Fixed at creation.")
  private @Nullable Clock clock;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partition count. Fixed at creation.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--memory-budget-mib",
      paramLabel = "MIB",
      description = "Off-heap memory of each node for block cache and write buffers.")
  private @Nullable Integer memoryBudgetMiB;

  @Option(
      names = "--public-name",
      paramLabel = "HOST",
      description =
          "A load balancer's DNS name or IP address, for every node's certificate. Repeatable.")
  private @Nullable List<String> publicNames;

  @Option(
      names = "--set",
      paramLabel = "FIELD=VALUE",
      description = "Sets any optional field of the node configuration. Repeatable.")
  private Map<String, String> fields = new LinkedHashMap<>();

  /** Returns the values that the command line specifies, by field name. */
  Map<String, String> toOverrides() {
    Map<String, String> overrides = new LinkedHashMap<>(fields);
    if (clock != null) {
      overrides.put(
          ClusterDefinition.SIMULATED_CLOCK_FIELD, String.valueOf(clock == Clock.SIMULATED));
    }
    if (partitionCount != null) {
      overrides.put(ClusterDefinition.PARTITION_COUNT_FIELD, partitionCount.toString());
    }
    if (publicNames != null) {
      overrides.put(ClusterDefinition.PUBLIC_NAMES_FIELD, String.join(",", publicNames));
    }
    if (memoryBudgetMiB != null) {
      overrides.put("memoryBudgetMiB", memoryBudgetMiB.toString());
    }
    return overrides;
  }
}
