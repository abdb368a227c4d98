package com.cireda.ledger.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.server.gateway.auth.Access;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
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
    String path = "/v1/terminology";
    Route route = Route.of(method, path, Access.ADMIN, _ -> Reply.ofJson(_ -> {}));
    Router.Match match =
        new Router(List.of(route), new SimpleMeterRegistry()).findRoute(method, path);
    var headers = new DefaultHttpHeaders().set("Idempotency-Key", "same");
    return new Request(match, headers, Principal.ROOT, new byte[] {1}).computeRequestId();
  }
}
