package com.cireda.ledger.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ca.uhn.hl7v2.llp.MinLLPReader;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.feeds.hl7.MllpServer;
import com.cireda.ledger.feeds.load.SessionClient;
import com.cireda.ledger.feeds.load.SourceSession;
import com.cireda.ledger.feeds.load.TextLoader;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No watermark passes a message that a listener has received and not saved. */
class ListenerSpoolTest {
  private static final Instant WATERMARK_TIME = Instant.parse("2026-03-06T00:00:00Z");
  private static final String WATERMARK = "--watermark=" + WATERMARK_TIME;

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
    openSession().feed().sendWatermark(WATERMARK_TIME);
    assertThat(feed.readWatermark()).isEqualTo("none");

    try (var _ = startListener()) {
      awaitWatermark();
      assertThat(feed.readFacts("@")).hasSize(1);
    }
    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(feed.readJson("/v1/sources/@").has("listenerSessions")).isFalse();
  }

  /** An earlier release's listener leaves such a spool. */
  @Test
  void anImportSetsNoWatermarkWhileASpoolHasNoSession() throws Exception {
    feed.createSource("lab");
    spoolResult("AL|NE");
    openSession()
        .feed()
        .endListenerSession(
            feed.readJson("/v1/sources/@").at("/listenerSessions/0/sessionId").asText());

    assertThat(feed.runCommand("import", WATERMARK).errorOutput())
        .contains("unsaved MLLP messages");
    assertThat(feed.readWatermark()).isEqualTo("none");
  }

  @ParameterizedTest
  @CsvSource({"--no-acknowledged-mllp,1", "--acknowledged-mllp,0"})
  void aKillHoldsTheWatermarkUnlessSendersResend(String declaration, int expectedItemCount)
      throws Exception {
    feed.createSource("lab");
    startProcess("Listening", "mllp", "--port=0", declaration);
    process.destroyForcibly().waitFor();

    startListener().close();
    feed.runCommand("import", WATERMARK).requireSuccess();

    List<JsonNode> items = feed.readQuarantine();
    assertThat(items).hasSize(expectedItemCount);
    for (JsonNode item : items) {
      assertThat(item.required("cause").asText()).contains("resend", "acknowledgedMllp");
      assertThat(feed.readWatermark()).isEqualTo("none");
      LoadingInputs.resolveItems(feed);
    }
    assertThat(feed.readWatermark()).startsWith("2026-03-06");
  }

  @Test
  void theWatermarkRisesToTheLowestConfirmationAndNeverFalls() {
    feed.createSource("lab");
    FeedClient client = openSession().feed();
    Instant earlier = WATERMARK_TIME.minusSeconds(60);
    client.saveListenerSession("first", null);
    client.saveListenerSession("second", null);
    client.sendWatermark(WATERMARK_TIME);
    client.saveListenerSession("first", WATERMARK_TIME);
    assertThat(feed.readWatermark()).isEqualTo("none");

    client.saveListenerSession("second", earlier);
    client.saveListenerSession("third", null);
    client.endListenerSession("second");
    assertThat(feed.readWatermark()).isEqualTo(earlier.toString());
    assertThatThrownBy(() -> client.saveListenerSession("third", WATERMARK_TIME.plusSeconds(1)))
        .hasMessageContaining("after every watermark");

    client.endListenerSession("third");
    assertThat(feed.readWatermark()).isEqualTo(WATERMARK_TIME.toString());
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
      socket.shutdownOutput();
      process.toHandle().destroy();
      assertThat(process.waitFor()).isZero();
    }

    try (var _ = startListener()) {
      feed.runCommand("import", WATERMARK).requireSuccess();
      awaitWatermark();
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
            startServer((_, _) -> {
              throw new IOException("the cluster is unavailable");
            });
        Socket socket = openConnection(server.getPort())) {
      assertThat(exchangeFrame(socket, formatFrame(0, mode))).contains("MSA|CE");
    }
  }

  private MllpServer startListener() throws IOException {
    TextLoader loader = LoadingInputs.createLoader(feed, feed.admin.getSourceToken(feed.sourceId));
    return startServer((frame, delivery) -> loader.commitFrame(frame, delivery, _ -> {}));
  }

  private MllpServer startServer(MllpServer.Handler handler) throws IOException {
    var server =
        new MllpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            resolveSpool(),
            handler,
            new SessionClient(openSession()));
    Thread.startVirtualThread(
        new FutureTask<>(() -> {
          server.serveConnections();
          return true;
        }));
    return server;
  }

  private SourceSession openSession() {
    return SourceSession.open(
        feed.transport, feed.sourceId, feed.admin.getSourceToken(feed.sourceId), null);
  }

  private void awaitWatermark() {
    new Polling(Duration.ofMillis(20), Duration.ofMinutes(2))
        .waitUntil(
            "the watermark is effective", () -> feed.readWatermark().startsWith("2026-03-06"));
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
