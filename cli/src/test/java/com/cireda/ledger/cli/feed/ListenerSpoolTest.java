package com.cireda.ledger.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ca.uhn.hl7v2.llp.MinLLPReader;
import com.cireda.ledger.feeds.hl7.MllpServer;
import com.cireda.ledger.feeds.hl7.SpoolDirectory;
import com.cireda.ledger.feeds.load.TextLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that a listener has received precede the watermark of a later import. */
class ListenerSpoolTest {
  private static final String WATERMARK = "--watermark=2026-03-06T00:00:00Z";

  @RegisterExtension final FeedFixture feed = new FeedFixture();
  private Process process;

  @AfterEach
  void killProcess() throws InterruptedException {
    if (process != null) {
      process.destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ER|NE", "AL|NE"})
  void anImportsWatermarkWaitsForTheSpool(String mode) throws Exception {
    feed.createSource("lab");
    spoolResult(mode);
    startProcess("Waiting for a listener", "import", WATERMARK);
    assertThat(feed.readWatermark()).isEqualTo("none");

    try (var _ = startListener()) {
      assertThat(process.waitFor()).isZero();
      assertThat(feed.readFacts("@")).hasSize(1);
    }
    assertThat(feed.readWatermark()).startsWith("2026-03-06");
  }

  @Test
  void theWaitFailsWithoutAListener() throws Exception {
    spoolResult("AL|NE");

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() ->
              new SpoolDirectory(resolveSpool())
                  .awaitFrames(Duration.ZERO, new PrintWriter(Writer.nullWriter())))
          .hasMessageContaining("unsaved MLLP messages");
    }
  }

  @Test
  void aBacklogSurvivesSigterm() throws Exception {
    feed.createSource("lab");
    String address = startProcess("Listening", "mllp", "--enroll", "--port=0");
    try (Socket socket = openConnection(Integer.parseInt(address.replaceFirst(".*:", "")))) {
      // Connections are accepted in order, so this reply shows that the first one is served.
      try (Socket later = openConnection(socket.getPort())) {
        assertThat(exchangeFrame(later, formatFrame(0, "AL|NE"))).contains("MSA|CA");
      }
      String backlog =
          IntStream.range(1, 30)
              .mapToObj(index -> formatFrame(index, "NE|NE"))
              .collect(Collectors.joining());
      socket.getOutputStream().write(backlog.getBytes(UTF_8));
      process.toHandle().destroy();
      process.waitFor();
    }

    try (var _ = startListener()) {
      feed.runCommand("import", WATERMARK).requireSuccess();
      assertThat(feed.readFacts("@")).hasSize(30);
    }
  }

  /** Returns the first line of output that starts with {@code prefix}. */
  private String startProcess(String prefix, String command, Object... arguments)
      throws IOException {
    process = feed.createProcess("-Xmx256m", command, arguments).redirectErrorStream(true).start();
    return process
        .inputReader()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .findFirst()
        .orElseThrow(() -> new AssertionError(command + " did not print: " + prefix));
  }

  private void spoolResult(String mode) throws Exception {
    try (MllpServer server =
            startServer(_ -> {
              throw new IOException("the cluster is unavailable");
            });
        Socket socket = openConnection(server.getPort())) {
      assertThat(exchangeFrame(socket, formatFrame(0, mode))).contains("MSA|CE");
    }
  }

  private MllpServer startListener() throws IOException {
    TextLoader loader = LoadingInputs.createLoader(feed, feed.admin.getSourceToken(feed.sourceId));
    return startServer(frame -> loader.commitFrame(frame, _ -> {}));
  }

  private MllpServer startServer(MllpServer.Handler handler) throws IOException {
    var server =
        new MllpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), resolveSpool(), handler);
    Thread.startVirtualThread(
        new FutureTask<>(() -> {
          server.serveConnections();
          return true;
        }));
    return server;
  }

  private Path resolveSpool() {
    return feed.cluster.getDirectory().resolve("mllp").resolve(feed.sourceId);
  }

  private String formatFrame(int index, String mode) {
    String message =
        FeedFixture.createMessage(
            "ORU^R01",
            index,
            "PID|1||%s\rOBR|1||o%d|1|||202603050900\rOBX|1|NM|33914-3^^LN||24||||||F"
                .formatted(feed.sourceId, index));
    return "\u000b" + message.replace("2.5.1", "2.5.1|||" + mode) + "\u001c\r";
  }

  private static Socket openConnection(int port) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(180_000);
    socket.setTcpNoDelay(true);
    return socket;
  }

  private static String exchangeFrame(Socket socket, String frame) throws Exception {
    socket.getOutputStream().write(frame.getBytes(UTF_8));
    return new MinLLPReader(socket.getInputStream(), UTF_8).getMessage();
  }
}
