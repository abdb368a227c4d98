package com.cireda.ledger.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.google.common.reflect.Reflection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that cannot reach the log does not know of the latest revocations. */
class CallerConfirmationTest {
  private final AccessService access =
      new Ledger(
              Reflection.newProxy(
                  Cluster.class,
                  (_, method, _) -> {
                    assertThat(method.getName())
                        .as("the first call to the cluster")
                        .isEqualTo("commitBarrier");
                    throw new LedgerException(LedgerException.Code.UNAVAILABLE, "no leader");
                  }))
          .getAccess();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsOnlyTheAdminTokenAndDescribesNothing(boolean isReady) {
    var confirmation =
        new CallerConfirmation(
            access,
            Reflection.newProxy(
                NodeRuntime.class,
                (_, method, _) ->
                    switch (method.getName()) {
                      case "canCheckTokens" -> isReady;
                      case "authenticateAtPeer" ->
                          throw new LedgerException(
                              LedgerException.Code.UNAVAILABLE, "no ready node");
                      default -> throw new AssertionError("unexpected call of " + method);
                    }));
    confirmation.confirmCaller(Principal.ROOT);
    assertThatThrownBy(
            () -> confirmation.confirmCaller(new Principal(Credential.Kind.USER, "ann", 1)))
        .isInstanceOfSatisfying(
            ProblemException.class,
            problem -> {
              assertThat(problem.getStatus()).isEqualTo(503);
              assertThat(problem.getExtensions()).isEmpty();
              assertThat(problem.getDetail()).doesNotContain("no leader", "no ready node");
            });
  }

  @Test
  void publishesNoKeys() {
    assertThatThrownBy(access::getSigningKeys).isInstanceOf(LedgerException.class);
  }
}
