package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestNode.Resolver.class)
class CredentialAdministrationTest {
  private final TestNode node;

  CredentialAdministrationTest(TestNode node) {
    this.node = node;
  }

  @Test
  void onlyANewSourceNeedsItsKind() {
    String path = "/v1/sources/kind-omitted";
    node.send("PUT", path, ADMIN, "{\"maxLag\": \"PT1H\"}").assertProblem(400, "invalidRequest");
    node.putSource("kind-omitted", "home");

    node.send("PUT", path, ADMIN, "{\"maxLag\": \"PT1H\"}");

    Response source = node.get(path, ADMIN);
    assertThat(List.of(source.getText("/kind"), source.getText("/maxLag")))
        .containsExactly("home", "PT1H");
  }

  @Test
  void anExpiredTokenStaysInvalidButItsUploadGrantLastsUntilARevocation() {
    String expiry =
        "'expiresAt': '%s'}".formatted(Instant.parse(node.getSystemTime()).plusSeconds(120));
    String user =
        node.post("/v1/users", ADMIN, "{'userId': 'expiring', 'role': 'scheduler', " + expiry)
            .getText("/token");
    String device =
        node.post(
                "/v1/devices",
                ADMIN,
                "{'deviceId': 'expiring', 'clinicianId': 'expiring', " + expiry)
            .getText("/token");
    String grant =
        node.post("/v1/devices/expiring/storage-key", device, "").getText("/uploadGrant");
    String upload = "{'uploadGrant': '%s', 'actions': []}".formatted(grant);
    assertThat(node.putDevice("expiring", "expiring")).isEqualTo(device);
    assertThat(node.get("/v1/users?prefix=expiring", ADMIN).listTexts("/users", "role"))
        .containsExactly("scheduler");
    node.get("/v1/session", user);

    node.post("/v1/admin/clock", ADMIN, "{'advance': 'PT2M'}");
    node.send("GET", "/v1/session", user, null).assertProblem(401, "unauthenticated");
    sendSync("expiring", device, "{}").assertProblem(401, "unauthenticated");
    sendSync("expiring", grant, "{}").assertProblem(401, "unauthenticated");
    node.tryPost("/v1/users", ADMIN, "{'userId': 'expiring', 'role': 'admin', " + expiry)
        .assertProblem(400, "invalidRequest");
    assertThat(node.post("/v1/sealed-actions", null, upload).getText("/accessEnded"))
        .isEqualTo("expired");
    node.tryPost(
            "/v1/sealed-actions",
            null,
            upload.replace("[]", "[], 'originDeviceId': 'other', 'relayGrant': 'AAAA'"))
        .assertProblem(403, "forbidden");
    node.tryPost(
            "/v1/sealed-actions",
            null,
            upload.replace("[]", "[{'sequence': 1, 'clinicianId': 'expiring', 'sealed': 'AAAA'}]"))
        .assertProblem(403, "forbidden");

    node.post("/v1/devices/expiring/sync", node.putDevice("expiring", "expiring"), "{}");
    sendSync("expiring", device, "{'actions': [{'sequence': 1}]}")
        .assertProblem(401, "unauthenticated");
    node.post("/v1/credentials/revocations", ADMIN, "{'kind': 'device', 'id': 'expiring'}");
    node.tryPost("/v1/sealed-actions", null, upload).assertProblem(401, "unauthenticated");
  }

  @Test
  void aDeviceHoldsAMemberUntilASyncNoLongerListsThePackage() {
    var patient = new TestPatient(node, "held");
    String token = node.putDevice("lost", "held");
    assertThat(node.get("/v1/devices/lost", ADMIN).json().required("lastSyncAt").isNull()).isTrue();
    JsonNode payload =
        TestNode.parseJson(sendSync("lost", token, "{}").getText("/packages/0/payload"));
    assertThat(listMemberIds("heldMemberIds")).containsExactly("held");

    node.post(
        "/v1/visits",
        ADMIN,
        "{'visits': [{'visitId': 'held', 'clinicianId': 'held', 'memberId': 'held', 'start': '2000-01-01T00:00:00Z'}]}");
    sendSync(
        "lost",
        token,
        "{'actions': [%s], 'held': [{'memberId': 'held', 'packageId': %s}]}"
            .formatted(patient.formatAcceptance(1, payload), payload.required("packageId")));
    assertThat(listMemberIds("heldMemberIds")).containsExactly("held");

    String syncTime =
        sendSync("lost", node.putDevice("lost", "held-successor"), "{}").getText("/systemTime");
    assertThat(listMemberIds("heldMemberIds")).isEmpty();
    assertThat(listMemberIds("decidedMemberIds")).containsExactly("held");
    assertThat(node.get("/v1/devices/lost", ADMIN).getText("/lastSyncAt")).isEqualTo(syncTime);
    assertThat(node.get("/v1/devices?clinicianId=held", ADMIN).listTexts("/devices", "deviceId"))
        .containsExactly("lost");
  }

  @Test
  void aSchedulerPagesThroughVisitsWithEqualStarts() {
    new TestPatient(node, "paged");
    String scheduler = node.putUser("paging", "scheduler");
    for (String visitId : List.of("1", "2 a", "2 b", "3", "4")) {
      node.post(
          "/v1/visits",
          scheduler,
          "{'visits': [{'visitId': 'paged %s', 'clinicianId': 'paged', 'memberId': 'paged', 'start': '2000-01-0%sT00:00:00Z'}]}"
              .formatted(visitId, visitId.charAt(0)));
    }

    var visitIds = new ArrayList<String>();
    for (String next =
            "/v1/visits?clinicianId=paged&limit=1&since=2000-01-02T00:00:00Z&until=2000-01-03T00:00:00Z";
        next != null; ) {
      Response page = node.get(next, scheduler);
      visitIds.addAll(page.listTexts("/visits", "visitId"));
      next = page.json().path("next").textValue();
    }
    assertThat(visitIds).containsExactly("paged 2 a", "paged 2 b", "paged 3");
  }

  private Response sendSync(String deviceId, String token, String body) {
    return node.tryPost("/v1/devices/" + deviceId + "/sync", token, body);
  }

  private List<String> listMemberIds(String field) {
    return node.get("/v1/devices/lost", ADMIN)
        .json()
        .required(field)
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }
}
