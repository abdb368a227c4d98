package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.testing.KnownIssue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Actions after a restore, from a client that sends no {@code lastVerdictTime}. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class RestoredActionsTest {
  @TempDir Path directory;
  private RestorableCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new RestorableCluster(directory);
    cluster.createCaseload("a");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void actionOnALostPackageHasAnUnknownClinicianAndSeverity() throws IOException {
    JsonNode savedPackage = downloadPackage();
    cluster.createBackup();
    JsonNode lostPackage = downloadPackage();
    cluster.restoreBackup();

    syncDevice(
        "b",
        Map.of(
            "actions",
            List.of(
                createAcceptance(1, savedPackage),
                createAcceptance(2, lostPackage),
                Map.of("sequence", 3, "memberId", "a"))));

    assertThat(cluster.getAdmin().get("/v1/members/a/actions").required("actions"))
        .map(action -> action.path("clinicianId").asText("unknown"))
        .containsExactly("a", "unknown", "unknown");
    assertThat(listReviews())
        .singleElement()
        .satisfies(review -> {
          assertThat(review.required("severity").asText()).isEqualTo("unknown");
          assertThat(review.required("action").has("clinicianId")).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cursorThatHidesALostActionOpensOneReview(boolean isPlaceholder) throws IOException {
    JsonNode shown = downloadPackage();
    var upload = Map.of("actions", List.of(createAcceptance(1, shown)));
    cluster.createBackup();
    JsonNode lostReply = syncDevice("a", upload);
    cluster.restoreBackup();
    JsonNode otherInstallationsReply =
        syncDevice("a", isPlaceholder ? Map.of("actions", List.of(Map.of("sequence", 1))) : upload);
    syncDevice("a", Map.of("noticesAfter", otherInstallationsReply.required("systemTime")));
    assertThat(listReviews()).isEmpty();

    for (int attempt = 0; attempt < 2; attempt++) {
      JsonNode reply = syncDevice("a", Map.of("noticesAfter", lostReply.required("systemTime")));
      assertThat(reply.required("acknowledgedThrough").asLong()).isEqualTo(1);
    }

    assertThat(listReviews())
        .singleElement()
        .satisfies(review -> {
          assertThat(review.required("cause").asText()).isEqualTo("sequenceReuse");
          assertThat(review.at("/action/sequence").asLong()).isEqualTo(1);
        });
    String reviewId = listReviews().getFirst().required("reviewId").asText();
    cluster.getAdmin().post("/v1/reviews/" + reviewId + "/resolution", Map.of("note", "Asked"));
    syncDevice("a", Map.of("noticesAfter", lostReply.required("systemTime")));
    assertThat(listReviews()).isEmpty();
  }

  @Test
  @KnownIssue(value = "K10", failure = "the reply to the installation that lost action 1")
  void anotherInstallationHidesNoLostAction() throws IOException {
    JsonNode shown = downloadPackage();
    cluster.createBackup();
    syncDevice("a", Map.of("actions", List.of(createAcceptance(1, shown))));
    cluster.restoreBackup();
    syncDevice("a", Map.of("actions", List.of(Map.of("sequence", 1))));

    assertThat(
            catchThrowable(
                () -> syncDevice("a", Map.of("actions", List.of(createAcceptance(2, shown))))))
        .as("the reply to the installation that lost action 1")
        .isInstanceOf(ApiException.class);
  }

  private List<JsonNode> listReviews() {
    return cluster.getAdmin().getAllPages("/v1/reviews", "items");
  }

  private JsonNode downloadPackage() throws IOException {
    return new ObjectMapper()
        .readTree(syncDevice("a", Map.of()).at("/packages/0/payload").asText());
  }

  private JsonNode syncDevice(String clinicianId, Map<String, ?> request) {
    return new AdminClient(
            cluster.getTransport(), cluster.getAdmin().registerDevice("d", clinicianId))
        .post("/v1/devices/d/sync", request);
  }

  private static Map<String, Object> createAcceptance(long sequence, JsonNode payload) {
    return Map.of(
        "sequence",
        sequence,
        "memberId",
        "a",
        "packageId",
        payload.required("packageId"),
        "recommendationId",
        payload.at("/recommendations/0/recommendationId"),
        "recommendationVersion",
        payload.at("/recommendations/0/version"),
        "kind",
        "accept",
        "occurredAt",
        "2026-01-01T00:00:00Z");
  }
}
