package com.cireda.ledger.log.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.log.format.LogMethod;
import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcTimeoutTest {
  /** An entry that always timed out on its way to the followers would block the log for good. */
  @Test
  void largeRequestOutlastsTheTimeoutOfASmallOne(@TempDir Path directory) throws IOException {
    TlsFiles tls = TestCluster.toTlsFiles(TestCertificate.create(directory));
    try (var port = new ReservedPort();
        var transport = new RpcTransport("test", "n0", TestCluster.HOST, tls)) {
      var peer = new Peer("n0", TestCluster.HOST, port.getNumber());
      var reply = new CompletableFuture<byte[]>();
      transport.listen(peer.port(), (_, _) -> reply);

      var large = sendRequest(transport, peer, Duration.ofMillis(1), 32 << 20);
      var small = sendRequest(transport, peer, Duration.ofMillis(500), 1);
      assertThatThrownBy(small::join).hasMessageContaining("no reply for 500 ms");
      reply.complete(new byte[] {7});
      assertThat(large.join()).containsExactly(7);
    }
  }

  private static CompletableFuture<byte[]> sendRequest(
      RpcTransport transport, Peer peer, Duration timeout, int byteCount) {
    return transport
        .connect(peer, timeout)
        .call(LogMethod.STATUS, bytes -> bytes, new byte[byteCount]);
  }
}
