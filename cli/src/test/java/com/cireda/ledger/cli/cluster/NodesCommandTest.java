package com.cireda.ledger.cli.cluster;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.testing.ReservedPort;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Order(SharedCluster.BEFORE_START)
class NodesCommandTest {
  private static final String BEFORE_CHANGE = "2027-01-01T00:00:00.000000Z";
  private static final String CHANGE = "2027-01-01T00:00:01.000000Z";

  /** No status lists n2, but only the last is from a node that has reached the change. */
  @ParameterizedTest
  @ValueSource(strings = {"remove", "drain"})
  void statusOfANodeThatIsStartingOrBehindCompletesNoChange(String change, @TempDir Path directory)
      throws IOException {
    Queue<String> replies =
        new ConcurrentLinkedQueue<>(
            List.of(
                "{\"systemTime\": \"" + CHANGE + "\"}",
                formatStatus(false, CHANGE),
                formatStatus(true, BEFORE_CHANGE),
                formatStatus(true, CHANGE)));
    Vertx vertx = Vertx.vertx();
    try (var port = new ReservedPort()) {
      runCommand(
              "cluster",
              "configure",
              "--dir",
              directory,
              "127.0.0.1:" + port.getNumber(),
              "127.0.0.2:" + port.getNumber())
          .requireSuccess();
      var keys =
          new PemKeyCertOptions()
              .setCertPath(directory.resolve("n1/cert.pem").toString())
              .setKeyPath(directory.resolve("n1/key.pem").toString());
      vertx
          .createHttpServer(new HttpServerOptions().setSsl(true).setKeyCertOptions(keys))
          .requestHandler(request -> request.response().end(replies.remove()))
          .listen(port.getNumber(), "127.0.0.1")
          .await();

      runCommand("cluster", "nodes", change, "--dir", directory, "n2").requireSuccess();

      assertThat(replies).isEmpty();
    } finally {
      vertx.close().await();
    }
  }

  private static String formatStatus(boolean ready, String systemTime) {
    return """
    {"ready": %s, "systemTime": "%s", "waitingFor": [], "settled": false, "nodes": []}
    """
        .formatted(ready, systemTime);
  }
}
