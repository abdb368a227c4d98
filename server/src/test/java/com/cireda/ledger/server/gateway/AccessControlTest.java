package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.OpenApi.Operation;
import com.cireda.ledger.server.gateway.TestNode.Response;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestNode.Resolver.class)
class AccessControlTest {
  private final TestNode node;

  AccessControlTest(TestNode node) {
    this.node = node;
  }

  @ParameterizedTest
  @ValueSource(strings = {"auditor", "steward", "scheduler", "device", "source"})
  void tokenReachesOnlyOperationsOfItsRole(String role) {
    String id = "cds-" + role;
    String token = registerPrincipal(role, id);
    for (Operation operation : listProtectedOperations()) {
      int status = callOperation(operation, id, token).status();
      if (operation.getRoles().contains(role)) {
        assertThat(status).as("%s", operation).isIn(200, 400, 404);
      } else {
        assertThat(status).as("%s", operation).isEqualTo(403);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"device", "source"})
  void tokenCannotNameAnotherHolder(String role) {
    String token = registerPrincipal(role, "own");
    registerPrincipal(role, "foreign");
    assertThat(listProtectedOperations())
        .filteredOn(operation -> operation.path().matches(".*\\{(deviceId|sourceId)}.*"))
        .isNotEmpty()
        .allSatisfy(operation ->
            callOperation(operation, "foreign", token).assertProblem(403, "forbidden"));
  }

  @Test
  void adminCannotWriteAsDeviceOrSource() {
    node.tryPost("/v1/devices/own/sync", ADMIN, "{}").assertProblem(403, "forbidden");
    node.tryPost("/v1/sources/own/observations", ADMIN, "{'observations': []}")
        .assertProblem(403, "forbidden");
  }

  @Test
  void everyProtectedOperationRequiresToken() {
    for (Operation operation : listProtectedOperations()) {
      callOperation(operation, "own", null).assertProblem(401, "unauthenticated");
      callOperation(operation, "own", ADMIN + "x").assertProblem(401, "unauthenticated");
    }
  }

  @ParameterizedTest
  @CsvSource({"admin, user", "device, device", "source, source"})
  void revokedTokenStaysInvalidAfterRegisteringAgain(String role, String kind) {
    String revoked = registerPrincipal(role, "revoked");
    assertThat(registerPrincipal(role, "revoked")).isEqualTo(revoked);
    node.post(
        "/v1/credentials/revocations", ADMIN, "{'kind': '%s', 'id': 'revoked'}".formatted(kind));
    assertThat(registerPrincipal(role, "revoked")).isNotEqualTo(revoked);
    node.getSystemTime(); // A barrier: the local catalog now has the revocation.
    assertThat(listProtectedOperations())
        .filteredOn(operation -> operation.getRoles().contains(role))
        .isNotEmpty()
        .allSatisfy(operation ->
            callOperation(operation, "revoked", revoked).assertProblem(401, "unauthenticated"));
  }

  @ParameterizedTest
  @CsvSource({"admin, users, userId, role", "device, devices, deviceId, clinicianId"})
  void expiredTokenReachesNoOperation(String role, String list, String idField, String roleField) {
    Instant expiresAt = Instant.parse(node.getSystemTime()).plusSeconds(60);
    String token =
        node.post(
                "/v1/" + list,
                ADMIN,
                "{'%s': 'expired', '%s': '%s', 'expiresAt': '%s'}"
                    .formatted(idField, roleField, role, expiresAt))
            .getText("/token");
    node.post("/v1/admin/clock", ADMIN, "{'advance': 'PT1M'}");
    node.getSystemTime(); // A barrier: the local catalog now has that time.
    assertThat(listProtectedOperations())
        .filteredOn(operation -> operation.getRoles().contains(role))
        .isNotEmpty()
        .allSatisfy(operation ->
            callOperation(operation, "expired", token).assertProblem(401, "unauthenticated"));
  }

  @Test
  void deviceLearnsNothingAboutAnotherCliniciansMember() {
    TestPatient patient = new TestPatient(node, "private");
    String text =
        node.post("/v1/devices/private/sync", node.putDevice("private", "private"), "{}")
            .getText("/packages/0/payload");
    String upload =
        "{'actions': [%s]}".formatted(patient.formatAcceptance(1, TestNode.parseJson(text)));
    patient.reportEgfr(2, 40);

    Response reply =
        node.post(
            "/v1/devices/unassigned/sync", node.putDevice("unassigned", "unassigned"), upload);
    assertThat(reply.getText("/results/0/reason")).isEqualTo("unknownPackage");
    assertThat(reply.http().body()).doesNotContain("private", "replacement");
  }

  @Test
  void everyJsonOperationRefusesMalformedNestedAndOversizedBodies() {
    Map<String, String> tokens =
        Map.of(
            "admin",
            ADMIN,
            "device",
            registerPrincipal("device", "cds-limits"),
            "source",
            registerPrincipal("source", "cds-limits"));
    String oversized = " ".repeat((16 << 20) + 1);
    assertThat(listProtectedOperations())
        .filteredOn(
            operation -> operation.definition().at("/requestBody/content").has("application/json"))
        .isNotEmpty()
        .allSatisfy(operation -> {
          String uri = formatUri(operation, "cds-limits");
          String token = tokens.get(operation.getRoles().iterator().next());
          for (String body : List.of("", "[]", "{\"a\"", "{\"a\":".repeat(100_000))) {
            assertThat(node.send(operation.method(), uri, token, body).status())
                .as("%s", operation)
                .isEqualTo(400);
          }
          node.send(operation.method(), uri, token, oversized)
              .assertProblem(413, "requestTooLarge");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/console/../openapi.yaml/x",
        "/console/..%2F..%2Fopenapi.yaml",
        "/tablet/%2e%2e/com/cireda/ledger/server/node/node-defaults.json",
        "/console/.hidden.js",
        "/console/missing.js"
      })
  void webApplicationsServeNothingElseFromClassPath(String uri) {
    node.send("GET", uri, null, null).assertProblem(404, "notFound");
  }

  @Test
  void webApplicationsAreServedWithContentSecurityPolicy() {
    var response = node.get("/tablet/test-module.js", null).http();
    assertThat(response.body()).contains("isServed");
    assertThat(response.headers().firstValue("Content-Type"))
        .hasValue("text/javascript; charset=utf-8");
    assertThat(response.headers().firstValue("Content-Security-Policy").orElseThrow())
        .startsWith("default-src 'self';")
        .doesNotContain("unsafe");
    assertThat(node.send("GET", "/tablet", null, null).http().headers().firstValue("Location"))
        .hasValue("/tablet/");
  }

  private String registerPrincipal(String role, String id) {
    return switch (role) {
      case "device" -> node.putDevice(id, id);
      case "source" -> node.putSource(id, "home");
      default -> node.putUser(id, role);
    };
  }

  private List<Operation> listProtectedOperations() {
    return node.openApi.operations.stream()
        .filter(operation -> !operation.getRoles().isEmpty())
        .toList();
  }

  /** Sends no body, so that an authorized write is refused for that and changes nothing. */
  private Response callOperation(Operation operation, String id, String token) {
    return node.send(operation.method(), formatUri(operation, id), token, null);
  }

  private static String formatUri(Operation operation, String id) {
    return operation.path().replaceAll("\\{\\w+}", id);
  }
}
