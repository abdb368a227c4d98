package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static com.cireda.ledger.server.gateway.TestNode.getField;
import static com.cireda.ledger.server.gateway.TestNode.readField;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.rules.RuleBundle;
import com.cireda.ledger.core.rules.RuleBundles;
import com.cireda.ledger.core.rules.RuleInput;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.ReplicaSupervisor;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The rules throw for every chart that has a record with the id {@code defect}. */
class SuspensionTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofMinutes(1));

  private volatile boolean isDefective = true;

  @Test
  void failingMemberIsSuspendedAndLaterRepairedWithoutLoss() throws Exception {
    try (var node = new TestNode()) {
      plantDefect(node);
      activateRules(node, "defective");
      var patient = new TestPatient(node, "failing");
      var tablet = new TestTablet(node, patient);
      JsonNode payload = tablet.downloadPayload();
      assertThat(tablet.sendAcceptance(1, payload).getText("/results/0/outcome"))
          .isEqualTo("applied");

      patient.reportEgfr("defect", 1, 25, node.getSystemTime());
      POLLING.waitUntil(
          "the member is suspended and its partition serves",
          () -> {
            JsonNode status = node.get("/v1/status", ADMIN).json();
            return status.get("warnings").toString().contains("member failing is suspended")
                && status.get("waitingFor").isEmpty();
          });

      JsonNode suspended = tablet.downloadPayload();
      assertThat(suspended.required("recommendations")).isEmpty();
      assertThat(suspended.required("cannotAssess")).hasSize(12);
      JsonNode result = tablet.sendAcceptance(2, payload).json().at("/results/0");
      assertThat(result.path("reason").asText()).isEqualTo("withdrawn");
      assertThat(result.toString()).contains("suspension");
      patient.reportEgfr(2, 19);
      String pastUri = "/v1/members/failing/recommendations?asOf=" + node.getSystemTime();
      JsonNode past = node.get(pastUri, ADMIN).json();

      isDefective = false;
      activateRules(node, "repaired");
      POLLING.waitUntil(
          "the member is evaluated again",
          () ->
              !node.get("/v1/members/failing/recommendations", ADMIN)
                  .json()
                  .get("recommendations")
                  .isEmpty());

      assertThat(node.get("/v1/status", ADMIN).json().get("warnings").toString())
          .doesNotContain("suspended");
      assertThat(node.get(pastUri, ADMIN).json()).isEqualTo(past);
      assertThat(node.get("/v1/reviews?memberId=failing", ADMIN).listTexts("/items", "cause"))
          .as("the reviews of the conflict, and of the correction during the suspension")
          .containsExactlyInAnyOrder("conflict", "retraction");
    }
  }

  private static void activateRules(TestNode node, String comment) {
    String bundle = node.get("/v1/rules/bundled", ADMIN).getText("/bundle") + "\n# " + comment;
    assertThat(node.send("POST", "/v1/rules/activate", ADMIN, bundle).status()).isEqualTo(200);
  }

  private void plantDefect(TestNode node) throws ReflectiveOperationException {
    Object supervisor = node.findComponent(ReplicaSupervisor.class);
    var replicas = (LocalReplicas) readField(supervisor, "replicas");
    Object environments = replicas.getCatalog().getCatalog().getEnvironments();
    Function<String, RuleBundle> compiler = text -> addDefect(RuleBundles.compile(text));
    getField(environments, "compiler").set(environments, compiler);
  }

  private RuleBundle addDefect(RuleBundle bundle) {
    return Reflection.newProxy(
        RuleBundle.class,
        (_, method, arguments) -> {
          if (isDefective
              && method.getName().equals("evaluate")
              && ((RuleInput) arguments[0])
                  .facts().stream().anyMatch(fact -> fact.getRecordId().equals("defect"))) {
            throw new IllegalStateException("planted defect");
          }
          Object result = method.invoke(bundle, arguments);
          return result instanceof RuleBundle derived ? addDefect(derived) : result;
        });
  }
}
