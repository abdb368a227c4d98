package com.cireda.ledger.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.testing.LossyProxy;
import com.cireda.ledger.testing.Throttle;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@Tag("slow")
@ExtendWith(TestNode.Resolver.class)
class BufferedUploadTest {
  /** The proxy's socket takes the whole upload at once, and the link needs 30 s for it. */
  @Test
  void uploadThatAProxyBuffersOutlivesBothTimeouts(TestNode node) throws IOException {
    byte[] content = new byte[45_000];
    new Random(1).nextBytes(content);
    var message = Map.of("messageId", "m", "content", Base64.getEncoder().encodeToString(content));
    Request upload =
        Request.of(
            "POST",
            "/v1/sources/buffered/observations",
            node.putSource("buffered", "lab"),
            Map.of("observations", List.of(), "archive", List.of(message)));
    URI gateway = URI.create(node.config.node().toUrl());
    Duration timeout = Duration.ofSeconds(20);
    try (var proxy =
            new LossyProxy(
                new InetSocketAddress(gateway.getHost(), 0),
                new InetSocketAddress(gateway.getHost(), gateway.getPort()));
        var transport =
            new Transport(
                TransportOptions.of(
                        List.of(URI.create("https://127.0.0.1:" + proxy.getPort())),
                        node.config.tls().caFile())
                    .withTimeouts(timeout, timeout))) {
      proxy.setThrottles(new Throttle(12_000), new Throttle(1_000_000));

      assertThat(transport.execute(upload).status()).isEqualTo(200);
    }
  }
}
