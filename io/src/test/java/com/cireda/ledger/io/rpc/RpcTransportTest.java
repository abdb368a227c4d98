package com.cireda.ledger.io.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcTransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void blockedHostLookupDelaysNoOtherConnection(@TempDir Path directory) throws Exception {
    var certificate = TestCertificate.create(directory);
    var tls = new TlsFiles(certificate.certFile(), certificate.certFile(), certificate.keyFile());
    var lookup = new CompletableFuture<InetAddress>();
    RpcTransport.HostResolver resolver =
        host -> host.equals("blocked") ? lookup.join() : InetAddress.getLoopbackAddress();
    try (var port = new ReservedPort();
        var transport = new RpcTransport("test", "n0", "127.0.0.1", tls, resolver)) {
      transport.listen(port.getNumber(), (_, body) -> CompletableFuture.completedFuture(body));
      // One for each I/O thread.
      var blockedCalls =
          List.of(sendCall(transport, "blocked", port), sendCall(transport, "blocked", port));

      assertThat(sendCall(transport, "127.0.0.1", port)).succeedsWithin(TIMEOUT);

      lookup.completeExceptionally(new IOException("no such host"));
      blockedCalls.forEach(
          call -> assertThatThrownBy(call::join).hasMessageContaining("no such host"));
    }
  }

  private static CompletableFuture<byte[]> sendCall(
      RpcTransport transport, String host, ReservedPort port) {
    return transport
        .connect(new Peer("n0", host, port.getNumber()), TIMEOUT)
        .call(() -> 1, reply -> reply, new byte[1]);
  }
}
