package com.cireda.ledger.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RuleVersionTest {
  private static final String HEADING = "id: metformin-renal\n    version: ";

  @RegisterExtension final TestLedger ledger = new TestLedger();

  @Test
  void changedThresholdNeedsNewVersionAndLeavesOldRecommendationsAlone() throws IOException {
    ledger.skipChecker();
    String memberId = ledger.enrollMemberWithAlert("a");
    TestDevice tablet = ledger.createDevice("tablet", memberId).downloadPackages();
    Instant before = ledger.readTime();
    String original = readBundle();
    String changed = original.replace("last.below(30.0)", "last.below(20.0)");

    ApiException error = catchThrowableOfType(ApiException.class, () -> activateBundle(changed, 2));

    assertThat(error.getStatus()).isBetween(400, 422);
    assertThat(error).hasMessageContaining("metformin-renal");
    activateBundle(changed, 3);
    try {
      assertThat(tablet.downloadPackages().findRecommendation(memberId, "metformin-renal"))
          .get()
          .returns(3, Recommendation::ruleVersion)
          .returns("warning", Recommendation::severity);
      JsonNode earlier = ledger.readList(memberId, "recommendations", before).getFirst();
      assertThat(earlier.path("ruleVersion").asInt()).isEqualTo(2);
      assertThat(earlier.path("severity").asText()).isEqualTo("critical");
    } finally {
      activateBundle(original, 4);
    }
  }

  private void activateBundle(String bundle, int ruleVersion) {
    byte[] body =
        bundle.replace(HEADING + 2, HEADING + ruleVersion).getBytes(StandardCharsets.UTF_8);
    ledger
        .getTransport()
        .execute(
            new Request(
                "POST",
                "/v1/rules/activate",
                ledger.getClusterFile().adminToken(),
                "application/yaml",
                body,
                true,
                null,
                null));
  }

  private static String readBundle() throws IOException {
    try (InputStream input =
        RuleVersionTest.class.getResourceAsStream(
            "/com/cireda/ledger/engine/rules/bundled-rules.yaml")) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
