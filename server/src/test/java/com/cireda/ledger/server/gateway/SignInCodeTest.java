package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestNode.Resolver.class)
class SignInCodeTest {
  private static final String REDEMPTIONS = "/v1/sign-in-codes/redemptions";

  private final TestNode node;

  SignInCodeTest(TestNode node) {
    this.node = node;
  }

  @Test
  void oneOfConcurrentRedemptionsGetsTheToken() {
    String token = node.putDevice("link-race", "link-race");
    String body = formatBody(issueCode("device", "link-race"));

    List<CompletableFuture<Response>> attempts =
        Stream.generate(() ->
                CompletableFuture.supplyAsync(
                    () -> node.tryPost(REDEMPTIONS, null, body), Thread::startVirtualThread))
            .limit(8)
            .toList();

    assertThat(attempts.stream().map(CompletableFuture::join))
        .filteredOn(response -> response.status() != 401)
        .map(response -> response.getText("/token"))
        .containsExactly(token);
  }

  @Test
  void onlyTheSameAttemptRecoversALostReply() {
    String token = node.putUser("link-resend", "steward");
    String body = formatBody(issueCode("user", "link-resend"));
    node.postWithKey(REDEMPTIONS, null, body, "first");

    assertThat(node.postWithKey(REDEMPTIONS, null, body, "first").getText("/token"))
        .isEqualTo(token);
    Response other = node.tryPostWithKey(REDEMPTIONS, null, body, "second");
    other.assertProblem(401, "unauthenticated");
    assertThat(other.getText("/detail")).contains("already used");
  }

  @Test
  void codeEndsWithItsLifetimeAndWithItsToken() {
    node.putUser("link-ended", "auditor");
    String expired = issueCode("user", "link-ended");
    node.post("/v1/admin/clock", ADMIN, "{'advance': 'PT15M1S'}");
    node.tryPost(REDEMPTIONS, null, formatBody(expired)).assertProblem(401, "unauthenticated");

    String replaced = issueCode("user", "link-ended");
    node.putUser("link-ended", "admin");
    node.tryPost(REDEMPTIONS, null, formatBody(replaced)).assertProblem(401, "unauthenticated");
  }

  @Test
  void codesAndTokensAreNotInterchangeable() {
    String token = node.putUser("link-kinds", "auditor");
    String code = issueCode("user", "link-kinds");

    node.send("GET", "/v1/session", code, null).assertProblem(401, "unauthenticated");
    for (String text : List.of(token, ADMIN, code + "x", "x")) {
      node.tryPost(REDEMPTIONS, null, formatBody(text)).assertProblem(401, "unauthenticated");
    }
  }

  @Test
  void bearerRevokesOnlyItsOwnToken() {
    String namesake = node.putUser("admin", "auditor");
    node.tryPost("/v1/session/revocation", ADMIN, "{}").assertProblem(403, "forbidden");
    assertThat(node.get("/v1/session", namesake).json())
        .hasToString("{\"actor\":\"user:admin\",\"role\":\"auditor\"}");

    node.post("/v1/session/revocation", namesake, "{}");

    node.send("GET", "/v1/session", namesake, null).assertProblem(401, "unauthenticated");
    node.tryPost("/v1/sign-in-codes", ADMIN, "{'kind': 'user', 'id': 'admin'}")
        .assertProblem(404, "notFound");
    assertThat(node.get("/v1/session", ADMIN).getText("/actor")).isEqualTo("root");
  }

  private String issueCode(String kind, String id) {
    return node.post("/v1/sign-in-codes", ADMIN, "{'kind': '%s', 'id': '%s'}".formatted(kind, id))
        .getText("/code");
  }

  private static String formatBody(String code) {
    return "{\"code\": \"" + code + "\"}";
  }
}
