package com.cireda.ledger.simulator.run;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.measure.Slice;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Lets the shards agree on the start of a phase. They share only the cluster, so each registers a
 * device whose clinician id is its proposed start, in milliseconds since the epoch.
 */
record ShardBarrier(RunPlan plan, Slice shard) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  /** The time that the other shards get to read the last proposal. */
  private static final Duration PROPAGATION_DELAY = Duration.ofSeconds(1);

  /** Waits for every shard, and returns the same time on all, after each one's {@code earliest}. */
  Instant agreeOnStart(int phaseIndex, Instant earliest) throws IOException, InterruptedException {
    ClusterFile cluster = plan.readClusterFile();
    String prefix = "start-%d-%d-".formatted(plan.runNumber(), phaseIndex);
    try (var transport = new Transport(cluster.toTransportOptions())) {
      var admin = new AdminClient(transport, cluster.adminToken());
      admin.registerDevice(
          prefix + shard.index(), Long.toString(earliest.plus(PROPAGATION_DELAY).toEpochMilli()));
      while (true) {
        List<JsonNode> proposals = admin.getAllPages("/v1/devices?prefix=" + prefix, "devices");
        if (proposals.size() >= shard.count()) {
          return Instant.ofEpochMilli(
              proposals.stream()
                  .mapToLong(device -> device.required("clinicianId").asLong())
                  .max()
                  .orElseThrow());
        }
        if (Instant.now().isAfter(earliest.plus(TIMEOUT))) {
          throw new IOException(
              "%d of %d shards were ready for run %d after %s"
                  .formatted(proposals.size(), shard.count(), plan.runNumber(), TIMEOUT));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }
}
