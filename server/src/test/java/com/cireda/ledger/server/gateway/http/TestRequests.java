package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.service.transaction.Principal;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.util.List;

public final class TestRequests {
  private TestRequests() {}

  /** Returns an administrator's request to {@code route}, always with the same key and body. */
  public static Request createRequest(Route route) {
    Router.Match match =
        new Router(List.of(route), new SimpleMeterRegistry())
            .findRoute(route.method(), route.path());
    var headers = new DefaultHttpHeaders().set("Idempotency-Key", "same");
    return new Request(match, headers, Principal.ROOT, new byte[] {1});
  }
}
