package com.cireda.ledger.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.auth.Access;
import io.netty.handler.codec.http.HttpMethod;
import org.junit.jupiter.api.Test;

class RequestTest {
  /** A POST adds to the drug table, and a PUT of the same body replaces it. */
  @Test
  void requestIdDependsOnTheMethod() {
    assertThat(computeRequestId(HttpMethod.PUT))
        .isEqualTo(computeRequestId(HttpMethod.PUT))
        .isNotEqualTo(computeRequestId(HttpMethod.POST));
  }

  private static String computeRequestId(HttpMethod method) {
    Route route = Route.of(method, "/v1/terminology", Access.ADMIN, _ -> Reply.ofJson(_ -> {}));
    return TestRequests.createRequest(route).computeRequestId();
  }
}
