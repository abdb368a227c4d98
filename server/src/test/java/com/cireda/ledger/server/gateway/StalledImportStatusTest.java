package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.testing.Polling;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestNode.Resolver.class)
class StalledImportStatusTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofMinutes(1));
  private static final String STALL =
      "node n1, which waits for the facts of a link change in partition";

  @Test
  void statusNamesAReplicaOnlyWhileItsImportWaits(TestNode node) {
    var patient = new TestPatient(node, "stalled");
    var _ = new TestPatient(node, "stalled-target");
    String rows =
        IntStream.range(0, 5000)
            .mapToObj(
                "{'patientId': 'stalled', 'recordId': 'r%d', 'revision': 1, 'type': 'encounter', 'system': 's', 'code': 'c', 'validFrom': '2020'}"
                    ::formatted)
            .collect(Collectors.joining(",", "{'observations': [", "]}"));
    node.post("/v1/sources/stalled-lab/observations", patient.labToken, rows);

    // The node runs in this process, so holding the whole budget blocks its import.
    ChartMemory.IMPORTS.runAction(
        Long.MAX_VALUE,
        () -> {
          node.post(
              "/v1/identity/merges",
              ADMIN,
              "{'changeId': 'stalled', 'fromMemberId': 'stalled', 'intoMemberId': 'stalled-target', 'reason': 'Same person'}");
          POLLING.waitUntil(
              "the status names the replica", () -> readProblems(node).contains(STALL));
        });

    POLLING.waitUntil("the import has ended", () -> !readProblems(node).contains(STALL));
    // The status clears when the import gets its memory. Reads get 503 until it has been applied.
    TestNode.Response facts =
        POLLING.waitForValue(
            "the partition serves",
            () -> node.send("GET", "/v1/members/stalled-target/facts?limit=10000", ADMIN, null),
            response -> response.status() != 503);
    assertThat(facts.json().required("facts")).hasSize(5004);
  }

  private static String readProblems(TestNode node) {
    return node.get("/v1/status", ADMIN).json().required("waitingFor").toString();
  }
}
