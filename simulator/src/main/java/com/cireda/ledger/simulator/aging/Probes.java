package com.cireda.ledger.simulator.aging;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Measures the costs that should not depend on a cluster's age. For one thread. */
final class Probes {
  static final String READ_ROWS = "cireda_store_read_rows_total";

  /** The lowest cost counts, which leaves out most of the nodes' background work. */
  private static final int READ_REPEAT_COUNT = 5;

  private static final Map<String, String> FIRST_PAGES =
      Map.ofEntries(
          Map.entry("sources", "/v1/sources"),
          Map.entry("members", "/v1/members?limit=25"),
          Map.entry("devices", "/v1/devices?limit=25"),
          Map.entry("openReviews", "/v1/reviews?status=open&limit=25"),
          Map.entry("memberReviews", "/v1/reviews?limit=5&memberId=m0"),
          Map.entry("quarantine", "/v1/sources/claims-0/quarantine?limit=10"),
          Map.entry("unlinkedPatients", "/v1/sources/claims-0/unlinked-patients?limit=25"),
          Map.entry("duplicates", "/v1/identity/duplicates?limit=25"),
          Map.entry("changes", "/v1/identity/changes?limit=25"),
          Map.entry("audit", "/v1/audit?limit=25"),
          Map.entry("memberAudit", "/v1/audit?limit=25&memberId=m0"),
          Map.entry("facts", "/v1/members/m0/facts?limit=25"),
          Map.entry("recommendations", "/v1/members/m0/recommendations"),
          Map.entry("versions", "/v1/members/m0/versions"),
          Map.entry("actions", "/v1/members/m0/actions?limit=25"),
          Map.entry("packages", "/v1/members/m0/packages?limit=25"));

  private final ClusterObserver observer;
  private final ClusterProcesses processes;
  private final AdminClient admin;

  Probes(ClusterObserver observer, ClusterProcesses processes, AdminClient admin) {
    this.observer = observer;
    this.processes = processes;
    this.admin = admin;
  }

  /** Returns the sum of {@code metric} over the nodes. */
  long readTotal(String metric) {
    return observer.readMetric(metric).values().stream().mapToLong(Long::longValue).sum();
  }

  long readTotalCpuNanos() {
    return observer.readCpuNanos().values().stream().mapToLong(Long::longValue).sum();
  }

  /** Adds the cost of each list's first page, and of that of the trace of {@code changeId}. */
  void measureLists(String changeId, Map<String, Double> costs) {
    FIRST_PAGES.forEach((name, path) -> measureRead(name, path, costs));
    measureRead("trace", "/v1/identity/changes/" + changeId + "/trace?limit=25", costs);
  }

  /** Kills and starts the last node, after reading the heap and disk of the first. */
  void measureNodes(Map<String, Double> costs) throws IOException, InterruptedException {
    List<String> nodeIds = processes.listNodeIds();
    costs.put("node.liveHeapMiB", processes.measureLiveHeapBytes(nodeIds.getFirst()) / 1048576.0);
    costs.put("node.storedMiB", observer.readStatuses().getFirst().storedBytes() / 1048576.0);
    processes.killNode(nodeIds.getLast());
    long startNanos = System.nanoTime();
    processes.startNodes(List.of());
    costs.put("restart.seconds", (System.nanoTime() - startNanos) / 1e9);
    costs.put(
        "restart.cpuSeconds", observer.readCpuNanos().getOrDefault(nodeIds.getLast(), 0L) / 1e9);
    costs.put(
        "restart.rowCount",
        (double) observer.readMetric(READ_ROWS).getOrDefault(nodeIds.getLast(), 0L));
  }

  private void measureRead(String name, String path, Map<String, Double> costs) {
    for (int repeat = 0; repeat < READ_REPEAT_COUNT; repeat++) {
      long earlierRowCount = readTotal(READ_ROWS);
      long startNanos = System.nanoTime();
      JsonNode page = admin.get(path);
      costs.merge(name + ".millis", (System.nanoTime() - startNanos) / 1e6, Math::min);
      costs.merge(name + ".rowCount", (double) (readTotal(READ_ROWS) - earlierRowCount), Math::min);
      costs.put(name + ".replyBytes", (double) page.toString().length());
    }
  }
}
