package com.cireda.ledger.simulator.run;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.simulator.measure.Slice;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Lets the shards of run {@code runNumber} wait for each other and exchange values. They share only
 * the cluster, so each registers a device whose clinician id is its value.
 */
record ShardBarrier(ClusterFile cluster, int runNumber, Slice shard) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofHours(1);

  /** The time that the other shards get to read the last proposal. */
  private static final Duration PROPAGATION_DELAY = Duration.ofSeconds(1);

  /** Returns the same time on all shards, after each one's {@code earliest}. */
  Instant agreeOnStart(int phaseIndex, Instant earliest) throws IOException, InterruptedException {
    String proposal = Long.toString(earliest.plus(PROPAGATION_DELAY).toEpochMilli());
    return Instant.ofEpochMilli(
        exchangeValues("start-" + phaseIndex, proposal).stream()
            .mapToLong(Long::parseLong)
            .max()
            .orElseThrow());
  }

  /** Returns whether every shard sustained its part of a phase. */
  boolean agreeOnSustained(int phaseIndex, boolean isSustained)
      throws IOException, InterruptedException {
    return exchangeValues("sustained-" + phaseIndex, Boolean.toString(isSustained)).stream()
        .allMatch(Boolean::parseBoolean);
  }

  /**
   * Waits until every shard has stated its {@code value} of {@code name}, and returns them, the
   * first shard's first.
   */
  List<String> exchangeValues(String name, String value) throws IOException, InterruptedException {
    if (shard.count() == 1) {
      return List.of(value);
    }
    String prefix = "shard-%d-%s-".formatted(runNumber, name);
    Instant deadline = Instant.now().plus(TIMEOUT);
    TransportOptions options = cluster.toTransportOptions();
    try (var transport =
        new Transport(options.withTimeouts(options.timeouts().attempt(), TIMEOUT))) {
      var admin = new AdminClient(transport, cluster.adminToken());
      admin.registerDevice(prefix + shard.index(), value);
      while (true) {
        List<JsonNode> devices = admin.getAllPages("/v1/devices?prefix=" + prefix, "devices");
        if (devices.size() >= shard.count()) {
          return devices.stream().map(device -> device.required("clinicianId").asText()).toList();
        }
        if (Instant.now().isAfter(deadline)) {
          throw new IOException(
              "%d of %d shards reached %s of run %d within %s"
                  .formatted(devices.size(), shard.count(), name, runNumber, TIMEOUT));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }
}
