package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.tablet.PackageVerifier;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** After a rotation, no node signs with an earlier key, and a revoked key is unpublished. */
final class KeyRotationWorkload implements Workload {
  private static final Request KEY_SET = Request.get("/.well-known/jwks.json", null);
  private static final Polling POLLING = new Polling(Duration.ofMillis(20), Duration.ofMinutes(3));

  private final Device device;

  KeyRotationWorkload(Round setup, Feed lab) {
    device =
        Device.registerWithAccess(
            setup.client(), setup.id() + "-keys", setup.enrollMember("keys", lab));
  }

  @Override
  public void runRound(Round round) {
    RecordingClient client = round.client();
    JsonNode published =
        Collections.max(
            client.sendToEveryNode(KEY_SET).stream().map(Outcome::requireBody).toList(),
            Comparator.comparingInt(keySet -> keySet.required("generation").asInt()));
    KeySet.Key nextKey = Json.MAPPER.convertValue(published, KeySet.class).keys().getLast();
    int generation = published.required("generation").asInt() + 1;

    var rotation = Map.of("generation", generation, "revokeBefore", generation);
    client.send(client.createAdminPost("/v1/admin/signing-keys", rotation)).requireBody();

    for (Outcome sync : client.sendToEveryNode(device.createDownload())) {
      PackageVerifier.verifyPackage(
          Device.parsePackage(sync),
          new KeySet(List.of(nextKey)),
          device.deviceId(),
          sync.requireSystemTime());
    }
    // A node serves the key set from its own replica, which may lag.
    for (ClusterFile.Node node : client.getNodes()) {
      JsonNode keySet =
          POLLING.waitForValue(
              "node %s publishes generation %d".formatted(node.id(), generation),
              () -> client.sendToNode(KEY_SET, node).requireBody(),
              body -> body.required("generation").asInt() == generation);
      assertThat(keySet.findValuesAsText("kid")).hasSize(2).startsWith(nextKey.kid());
    }
  }
}
