package com.cireda.ledger.cli.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;

/** A rule version has one meaning, and applies everywhere once its activation is acknowledged. */
final class RuleActivationWorkload implements Workload {
  private final String ruleId;
  private final String originalBundle;
  private final Feed lab;
  private int ruleVersion = 1;

  RuleActivationWorkload(Round setup, Feed lab) {
    this.lab = lab;
    ruleId = setup.id() + "-rule";
    originalBundle = setup.client().read("/v1/rules").requireBody().required("bundle").asText();
    setup.client().send(createActivation(setup.client(), formatBundle("first"))).requireBody();
  }

  @Override
  public void runRound(Round round) {
    RecordingClient client = round.client();
    String memberId = round.enrollMember("m", lab);
    client
        .send(lab.createRequest(lab.createFacts(memberId).createPotassium("k", 1, 4)))
        .requireBody();
    Device device = Device.registerWithAccess(client, round.id(), memberId);
    MemberPackage earlier = device.downloadPackage(client);
    String advicePath = "/v1/members/" + memberId + "/recommendations";
    client.read(advicePath).requireBody();

    ruleVersion++;
    List<String> summaries = List.of("left", "right");
    List<Request> activations =
        summaries.stream().map(summary -> createActivation(client, formatBundle(summary))).toList();
    List<Integer> statuses =
        client.sendConcurrently(activations).stream().map(Outcome::status).toList();
    assertThat(statuses).as("two meanings of one rule version").containsExactlyInAnyOrder(200, 400);
    String summary = summaries.get(statuses.indexOf(200));

    JsonNode advice = client.read(advicePath).requireBody();
    if (!advice.findValuesAsText("reason").contains("pendingRecompute")) {
      assertThat(advice.at("/recommendations/0/ruleVersion").asInt())
          .as("ruleVersion of a recommendation that is not pending")
          .isEqualTo(ruleVersion);
    }
    assertThat(Device.parseVerdict(client.send(device.createUpload(1, earlier))))
        .isEqualTo("superseded");
    assertThat(device.downloadPackage(client).recommendations())
        .singleElement()
        .returns(ruleVersion, Recommendation::ruleVersion)
        .returns(summary, Recommendation::summary);

    JsonNode active = client.read("/v1/rules").requireBody();
    assertThat(active.required("bundle").asText()).isEqualTo(formatBundle(summary));
    assertThat(client.sendConcurrently(activations))
        .extracting(Outcome::status)
        .isEqualTo(statuses);
    assertThat(client.read("/v1/rules").requireBody().required("activatedAt"))
        .as("activatedAt after a resend")
        .isEqualTo(active.required("activatedAt"));
  }

  @Override
  public void finish(RecordingClient client) {
    client.send(createActivation(client, originalBundle)).requireBody();
  }

  /** Each activation makes every member pending. */
  @Override
  public Duration getRoundInterval() {
    return Duration.ofSeconds(2);
  }

  private String formatBundle(String summary) {
    return originalBundle
        + """

          - id: %s
            version: %d
            title: Potassium result
            citations: [Test]
            needs: [lab]
            when: potassium.results().exists()
            findings: [{severity: info, summary: %s}]
            supporting: [potassium.results()]
        """
            .formatted(ruleId, ruleVersion, summary);
  }

  private static Request createActivation(RecordingClient client, String bundle) {
    return new Request(
        "POST",
        "/v1/rules/activate",
        client.getAdminToken(),
        "application/yaml",
        bundle.getBytes(UTF_8),
        true,
        null,
        null);
  }
}
