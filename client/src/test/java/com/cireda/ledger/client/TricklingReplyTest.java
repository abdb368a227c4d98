package com.cireda.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TricklingReplyTest {
  @Test
  void aReplyThatTricklesIsHedged(@TempDir Path directory) throws Exception {
    var isFirst = new AtomicBoolean(true);
    try (var stubs = new StubGateways(directory)) {
      BiConsumer<HttpServerRequest, byte[]> handler =
          (request, _) -> {
            if (isFirst.getAndSet(false)) {
              request.response().setChunked(true);
              writeSlowly(request, 60);
            } else {
              request.response().end("prompt");
            }
          };
      List<URI> gateways = List.of(stubs.startGateway(handler), stubs.startGateway(handler));
      Duration hedgeDelay = Duration.ofSeconds(3);
      try (var transport =
          new Transport(
              TransportOptions.of(gateways, stubs.caFile).withFailover(hedgeDelay, hedgeDelay))) {
        assertThat(transport.execute(Request.get("/", null)).decodeBody())
            .asString(StandardCharsets.UTF_8)
            .as("the gateway that answers")
            .isEqualTo("prompt");
      }
    }
  }

  /** Writes ten bytes a second, so that the reply lasts twice the {@code hedgeDelay}. */
  private static void writeSlowly(HttpServerRequest request, int remainingCount) {
    if (remainingCount == 0) {
      request.response().end();
      return;
    }
    request.response().write(".");
    Vertx.currentContext().owner().setTimer(100, _ -> writeSlowly(request, remainingCount - 1));
  }
}
