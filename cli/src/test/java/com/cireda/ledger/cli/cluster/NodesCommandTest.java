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
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Order(SharedCluster.BEFORE_START)
class NodesCommandTest {
  private static final String BEFORE_CHANGE = "2027-01-01T00:00:00.000000Z";
  private static final String CHANGE = "2027-01-01T00:00:01.000000Z";
  private static final String FULL_LOG_STATUS =
      """
      {"nodeId": "n1", "ready": false, "systemTime": "%s", "voterCount": 3, "nodes": [], "warnings": [],
       "waitingFor": ["a majority of each partition's replicas, because the log is full"]}
      """
          .formatted(BEFORE_CHANGE);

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
    runAgainstReplies(directory, replies, "cluster", "nodes", change, "--dir", directory, "n2");
  }

  @Test
  void nodeIsAddedWhileTheLogIsFull(@TempDir Path directory) throws IOException {
    String joined =
        """
        {"ready": true, "systemTime": "%s", "waitingFor": [], "settled": true, "nodes": [
          {"id": "n2", "state": "active", "ready": true, "voter": true}]}
        """
            .formatted(CHANGE);
    var replies =
        new ConcurrentLinkedQueue<>(
            List.of(
                FULL_LOG_STATUS,
                FULL_LOG_STATUS,
                FULL_LOG_STATUS,
                formatStatus(true, CHANGE),
                joined));

    runAgainstReplies(
        directory, replies, "cluster", "nodes", "add", "--timeout=5", "--dir", directory, "n2");
  }

  @Test
  void backupIsTakenWhileTheLogIsFull(@TempDir Path directory) throws IOException {
    String complete =
        """
        {"state": "complete", "directory": "b", "systemTime": "%s"}
        """
            .formatted(CHANGE);
    var replies = new ConcurrentLinkedQueue<>(List.of(FULL_LOG_STATUS, complete));

    runAgainstReplies(directory, replies, "cluster", "backup", "--dir", directory, "b");
  }

  /** Requires that {@code command} succeeds after n1 has sent exactly {@code replies}. */
  private static void runAgainstReplies(Path directory, Queue<String> replies, Object... command)
      throws IOException {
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
          .requestHandler(request ->
              request
                  .response()
                  .setStatusCode(replies.isEmpty() ? 400 : 200)
                  .end(Objects.requireNonNullElse(replies.poll(), "{}")))
          .listen(port.getNumber(), "127.0.0.1")
          .await();

      runCommand(command).requireSuccess();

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
