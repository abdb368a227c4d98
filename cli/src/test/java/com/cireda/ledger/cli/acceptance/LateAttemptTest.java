package com.cireda.ledger.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.fasterxml.jackson.databind.JsonNode;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An attempt reaches a node after its resend and a later write were acknowledged. */
class LateAttemptTest {
  @RegisterExtension final TestLedger ledger = new TestLedger();

  private final Vertx vertx = Vertx.vertx();
  private Instant start;

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void lateAttemptDoesNotRestoreACancelledVisit() throws IOException {
    ledger.skipChecker();
    start = ledger.readTime().plusSeconds(3600);
    String memberId = ledger.enrollMember("own");
    JsonNode resend = postVisit(0, "first", memberId, false);
    // The same key with another body is another request.
    postVisit(1, "first", memberId, true);

    assertThat(postVisit(2, "first", memberId, false)).isEqualTo(resend);
    assertThat(readVisits(memberId)).isEmpty();

    assertThat(postVisit(2, "second", memberId, false)).isNotEqualTo(resend);
    assertThat(readVisits(memberId)).hasSize(1);
  }

  @Test
  void resentUnscheduledAccessIsAppliedOnce() throws IOException {
    ledger.skipChecker();
    String memberId = ledger.enrollMember("own");
    String token = ledger.getAdmin().registerDevice(memberId, "late");
    Request access =
        Request.of(
                "POST",
                Request.formatPath("/v1/devices/%s/access", memberId),
                token,
                Map.of("memberId", memberId, "reason", "visit"))
            .withIdempotencyKey("access");

    try (var transport = new Transport(ledger.getClusterFile().toTransportOptions())) {
      JsonNode first = transport.execute(access).parseBody(JsonNode.class);

      assertThat(transport.execute(access).parseBody(JsonNode.class)).isEqualTo(first);
    }
  }

  /** Under the checker, which must accept that the resend's time precedes an earlier reply. */
  @Test
  void batchThatIsResentAfterALostReplyHasItsFirstTime() {
    ledger.enrollMember("p");
    var batch = ObservationBatch.of(List.of(ledger.createFacts("p").createEgfr(1, 24)), null);
    String token =
        ledger.getAdmin().putSource(ledger.toId("lab"), new Source("lab", null, "linked", null));
    Request request =
        Request.of("POST", "/v1/sources/" + ledger.toId("lab") + "/observations", token, batch)
            .withIdempotencyKey("batch");
    RecordedTransport.Interceptor replyLoss =
        attempt -> {
          ledger.getRecordedTransport().recordLostReply(attempt);
          return true;
        };
    JsonNode first =
        ledger.getTransport().execute(request.withTag(replyLoss)).parseBody(JsonNode.class);
    ledger.sendWatermarks(List.of("clinic"));

    assertThat(ledger.getTransport().execute(request).parseBody(JsonNode.class)).isEqualTo(first);
  }

  private JsonNode readVisits(String memberId) {
    return ledger.getAdmin().get("/v1/members/" + memberId).required("visits");
  }

  private JsonNode postVisit(int nodeIndex, String key, String memberId, boolean cancelled)
      throws IOException {
    ClusterFile cluster = ledger.getClusterFile();
    var visit =
        Map.of(
            "visitId",
            memberId,
            "clinicianId",
            "late",
            "memberId",
            memberId,
            "start",
            start,
            "cancelled",
            cancelled);
    var options =
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setAbsoluteURI(cluster.nodes().get(nodeIndex).url() + "/v1/visits")
            .putHeader("Authorization", "Bearer " + cluster.adminToken())
            .putHeader("Idempotency-Key", key);
    var trust = new PemTrustOptions().addCertPath(cluster.caFile().toString());
    var client = vertx.createHttpClient(new HttpClientOptions().setTrustOptions(trust));
    Buffer reply =
        client
            .request(options)
            .compose(request ->
                request
                    .send(Buffer.buffer(Json.encode(Map.of("visits", List.of(visit)))))
                    .compose(HttpClientResponse::body))
            .await();
    client.close().await();
    return Json.MAPPER.readTree(reply.getBytes()).required("systemTime");
  }
}
