package com.cireda.ledger.client;

import java.nio.file.Path;
import com.cireda.ledger.testing.KnownIssue;
import com.cireda.ledger.client.transport.TransportOptions;
import io.vertx.core.http.HttpServerRequest;
import org.junit.jupiter.api.Test;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import com.cireda.ledger.client.transport.Transport;
import io.vertx.core.Vertx;
import com.cireda.ledger.client.transport.Request;
import java.util.List;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.io.TempDir;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;

class TricklingReplyTest {
  @Test
  @KnownIssue(value = "RC52", failure = "the gateway that answers")
  void aReplyThatTricklesIsHedged(@TempDir Path directory) throws Exception {
    var isFirst = new AtomicBoolean(true);
    try (var stubs = new StubGateways(directory)) {
      BiConsumer<HttpServerRequest, byte[]> handler =
          (request, _) -> {
            if (isFirst.getAndSet(false)) {
              writeSlowly(request, 20);
            } else {
              request.response().end("prompt");
            }
          };
      List<URI> gateways = List.of(stubs.startGateway(handler), stubs.startGateway(handler));
      try (var transport = new Transport(TransportOptions.of(gateways, stubs.caFile))) {
        assertThat(transport.execute(Request.get("/", null)).decodeBody())
            .as("the gateway that answers")
            .asString(StandardCharsets.UTF_8)
            .isEqualTo("prompt");
      }
    }
  }

  /** Writes ten bytes a second, so that the reply lasts twice the default {@code hedgeDelay}. */
  private static void writeSlowly(HttpServerRequest request, int remainingCount) {
    if (remainingCount == 0) {
      request.response().end();
      return;
    }
    request.response().setChunked(true).write(".");
    Vertx.currentContext().owner().setTimer(100, _ -> writeSlowly(request, remainingCount - 1));
  }
}
