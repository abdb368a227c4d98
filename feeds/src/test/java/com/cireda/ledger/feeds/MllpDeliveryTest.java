package com.cireda.ledger.feeds;

import static com.cireda.ledger.feeds.hl7.MllpServer.CONNECTION_COUNT_MAX;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ca.uhn.hl7v2.llp.MinLLPReader;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.hl7.MllpServer;
import com.cireda.ledger.testing.KnownIssue;
import com.cireda.ledger.testing.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener loses no frame that its sender may never resend. */
class MllpDeliveryTest {
  private static final String ANSWERED = createMessage("last", "|");
  private static final Instant WATERMARK = Instant.parse("2026-03-05T00:00:00Z");
  private static final Polling POLLING = new Polling(Duration.ofMillis(10), Duration.ofMinutes(1));

  private final FakeSessionRegistry registry = new FakeSessionRegistry();
  private final Map<String, Observation.Delivery> deliveries = new ConcurrentHashMap<>();
  private final List<String> saved = new CopyOnWriteArrayList<>();
  private final List<AutoCloseable> resources = new ArrayList<>();

  private Duration transitTimeout = Duration.ZERO;
  private volatile Consumer<SocketAddress> beforeClose = _ -> {};

  @TempDir Path directory;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void bytesBetweenFramesAndAMissingEndMarkDiscardNoMessage() throws Exception {
    String first = createMessage("1", "NE|NE");
    String second = createMessage("2", "NE|NE");
    Socket socket = openConnection(startServer(new AtomicBoolean(true)));

    assertThat(
            exchangeText(
                socket,
                toFrame(first) + "\n" + toFrame("") + "\u000b" + second + toFrame(ANSWERED)))
        .contains("MSA|AA");
    assertThat(saved).containsExactly(first, "\u000b" + second, ANSWERED);
  }

  @Test
  void unansweredMessagesSurviveARestart() throws Exception {
    String first = createMessage("1", "NE|NE");
    String second = createMessage("2", "ER|NE");
    try (MllpServer server = startServer(new AtomicBoolean(false))) {
      assertThat(
              exchangeText(
                  openConnection(server), toFrame(first) + toFrame(second) + toFrame(ANSWERED)))
          .contains("MSA|AR|last");
    }

    assertThat(
            exchangeText(openConnection(startServer(new AtomicBoolean(true))), toFrame(ANSWERED)))
        .contains("MSA|AA");
    assertThat(saved).containsExactly(first, second, ANSWERED);
  }

  @Test
  void aBacklogSurvivesAStop() throws Exception {
    List<String> backlog =
        IntStream.range(0, 100)
            .mapToObj(index -> createMessage("result" + index, "NE|NE"))
            .toList();
    try (MllpServer server = startServer(new AtomicBoolean(false))) {
      Socket socket = openConnection(server);
      exchangeText(socket, toFrame(createMessage("first", "ER|NE")));
      writeFrames(socket, backlog);
    }

    exchangeText(openConnection(startServer(new AtomicBoolean(true))), toFrame(ANSWERED));
    assertThat(saved).containsSequence(backlog);
  }

  @Test
  void theMessagesOfWaitingConnectionsSurviveAStop() throws Exception {
    List<String> expected =
        IntStream.range(0, 10).mapToObj(index -> createMessage("result" + index, "NE|NE")).toList();
    try (MllpServer server = startServer(new AtomicBoolean(true))) {
      // Connections without acknowledgements never give way, so these use all the capacity.
      for (int index = 0; index < CONNECTION_COUNT_MAX; index++) {
        writeFrames(openConnection(server), List.of(createMessage("open" + index, "NE|NE")));
      }
      for (String message : expected) {
        try (Socket socket = openConnection(server)) {
          writeFrames(socket, List.of(message));
        }
      }
    }

    exchangeText(openConnection(startServer(new AtomicBoolean(true))), toFrame(ANSWERED));
    assertThat(saved).containsAll(expected);
  }

  @Test
  void aSenderCannotWriteBetweenTheLastAcceptAndTheClose() throws Exception {
    var written = new CopyOnWriteArrayList<String>();
    var attemptCount = new AtomicInteger();
    beforeClose =
        address -> {
          attemptCount.incrementAndGet();
          String message = createMessage("late", "NE|NE");
          try (var socket = new Socket()) {
            socket.connect(address, 300);
            writeFrames(socket, List.of(message));
            written.add(message);
          } catch (IOException _) {
            // The sender knows that it has not sent the message.
          }
        };

    startServer(new AtomicBoolean(true)).close();

    assertThat(attemptCount).hasValue(1);
    assertThat(saved).as("saved messages").isEqualTo(written);
    assertThat(registry.listLosses()).isEmpty();
  }

  @Test
  void aWatermarkFollowsAMessageThatWasNotSaved() throws Exception {
    String result = createMessage("1", "ER|NE");
    String heartbeat = ANSWERED + "ZWM|20260305\r";
    var isAvailable = new AtomicBoolean(false);
    MllpServer server = startServer(isAvailable);
    assertThat(exchangeText(openConnection(server), toFrame(result))).contains("MSA|CE");
    isAvailable.set(true);

    assertThat(exchangeText(openConnection(server), toFrame(heartbeat))).contains("MSA|AA");
    assertThat(saved).containsExactly(result, heartbeat);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWatermarkFollowsTheUnsavedMessagesOfAnotherListener(boolean isOtherStopped)
      throws Exception {
    String queued = createMessage("1", "NE|NE");
    String rejected = createMessage("2", "|");
    String heartbeat = ANSWERED + "ZWM|20260305\r";
    var isAvailable = new AtomicBoolean(false);
    MllpServer server = startServer(isAvailable);
    MllpServer other = startServer(new AtomicBoolean(false));
    assertThat(exchangeText(openConnection(other), toFrame(queued) + toFrame(rejected)))
        .contains("MSA|AR|2");
    if (isOtherStopped) {
      other.close();
    }
    isAvailable.set(true);
    assertThat(exchangeText(openConnection(server), toFrame(heartbeat))).contains("MSA|AA");
    assertThat(saved).containsExactly(queued, rejected, heartbeat);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWatermarkFollowsTheBacklogOfAnotherConnection(boolean hasOwnWatermark) throws Exception {
    String heartbeat = ANSWERED + "ZWM|20260305\r";
    var expected = new ArrayList<String>();
    for (int index = 0; index < 100; index++) {
      expected.add(
          createMessage("result" + index, "NE|NE")
              + (hasOwnWatermark && index == 50 ? "ZWM|20260304\r" : ""));
    }
    MllpServer server = startServer(new AtomicBoolean(true));
    try (Socket backlog = openConnection(server)) {
      writeFrames(backlog, expected);
    }

    assertThat(exchangeText(openConnection(server), toFrame(heartbeat))).contains("MSA|AA");
    awaitWatermark();
    assertThat(List.copyOf(saved)).containsSubsequence(expected).hasSize(101);
  }

  @ParameterizedTest
  @ValueSource(strings = {"|", "NE|NE"})
  void aHeartbeatFollowsALaterConnectionsResultsWithLowerWatermarks(String mode) throws Exception {
    String heartbeat = createMessage("1", mode).replace("ORU^R01", "NMD^N02") + "ZWM|20260305\r";
    var expected = new ArrayList<String>();
    for (int index = 0; index < 30; index++) {
      expected.add(
          createMessage("result" + index, "NE|NE")
              + "PID|1||p\rOBR|1||o|1|||20260304\rZWM|20260304\r");
    }
    MllpServer server = startServer(new AtomicBoolean(true));
    Socket earlier = openConnection(server);
    Socket later = openConnection(server);
    // Connections are accepted in order, so this reply shows that both are served.
    exchangeText(openConnection(server), toFrame(ANSWERED));
    writeFrames(later, expected);
    writeFrames(earlier, List.of(heartbeat));

    awaitWatermark();
    assertThat(List.copyOf(saved)).containsSubsequence(expected);
  }

  @Test
  void aWatermarkFollowsTheMessagesOfWaitingConnections() throws Exception {
    MllpServer server = startServer(new AtomicBoolean(true));
    var sockets = new ArrayList<Socket>();
    for (int index = 0; index < CONNECTION_COUNT_MAX + 2; index++) {
      sockets.add(openConnection(server));
      // The next connection is accepted while a long frame is still being read.
      String note = index < CONNECTION_COUNT_MAX ? "" : "NTE|1||" + "x".repeat(30_000) + "\r";
      writeFrames(sockets.getLast(), List.of(createMessage("result" + index, "NE|NE") + note));
    }
    POLLING.waitUntil(
        "the served connections' messages are saved", () -> saved.size() >= CONNECTION_COUNT_MAX);
    registry.stateWatermark(WATERMARK);
    // Longer than the idle time after which a connection may be closed.
    Thread.sleep(Duration.ofMillis(2500));
    assertThat(registry.isEffective(WATERMARK)).isFalse();

    sockets.get(0).close();
    POLLING.waitUntil(
        "a waiting connection's message is saved", () -> saved.size() > CONNECTION_COUNT_MAX);
    assertThat(saved.getLast()).contains("result" + CONNECTION_COUNT_MAX);
    sockets.get(1).close();
    awaitWatermark();
    assertThat(saved).hasSize(CONNECTION_COUNT_MAX + 2);
  }

  @ParameterizedTest
  @CsvSource({"0, close", "1, close", "1, watermark", "1, timeout"})
  void aWatermarkFollowsAMessageInTransitOnAnotherConnection(int earlierMessageCount, String ending)
      throws Exception {
    transitTimeout = ending.equals("timeout") ? Duration.ofSeconds(8) : Duration.ofMinutes(4);
    String delayed = createMessage("2", "NE|NE");
    MllpServer server = startServer(new AtomicBoolean(true));
    Socket socket = openConnection(server);
    writeFrames(socket, Collections.nCopies(earlierMessageCount, createMessage("1", "NE|NE")));

    // The acknowledgement follows the listener's attempt to confirm the watermark.
    exchangeText(openConnection(server), toFrame(ANSWERED + "ZWM|20260305\r"));
    assertThat(registry.isEffective(WATERMARK)).isFalse();

    writeFrames(socket, List.of(delayed));
    switch (ending) {
      case "close" -> socket.close();
      case "watermark" -> writeFrames(socket, List.of(createHeartbeat("20260305")));
      default -> {}
    }
    awaitWatermark();
    assertThat(saved).contains(delayed);
  }

  /** A tunnel keeps its connection to the listener open while its own link is stalled. */
  @Test
  @KnownIssue(value = "TM1", failure = "watermark before the stalled message")
  void aWatermarkFollowsAMessageThatIsStalledPastTheTransitTimeout() throws Exception {
    String stalled = createMessage("2", "NE|NE");
    MllpServer server = startServer(new AtomicBoolean(true));
    Socket tunnel = openConnection(server);
    exchangeText(tunnel, toFrame(createMessage("1", "NE|NE")) + toFrame(ANSWERED));

    exchangeText(openConnection(server), toFrame(ANSWERED + "ZWM|20260305\r"));
    boolean wasEffective = registry.isEffective(WATERMARK);
    exchangeText(tunnel, toFrame(stalled) + toFrame(ANSWERED));

    assertThat(saved).contains(stalled);
    assertThat(wasEffective).as("watermark before the stalled message").isFalse();
  }

  @Test
  void aConnectionConfirmsOnlyTheWatermarkThatItHasStated() throws Exception {
    transitTimeout = Duration.ofMinutes(4);
    MllpServer server = startServer(new AtomicBoolean(true));
    registry.stateWatermark(WATERMARK);
    POLLING.waitUntil("the watermark is effective", () -> registry.isEffective(WATERMARK));
    Socket socket = openConnection(server);
    exchangeText(socket, toFrame(createHeartbeat("20260306")) + toFrame(ANSWERED));

    registry.stateWatermark(WATERMARK.plus(Duration.ofDays(2)));
    Instant expected = WATERMARK.plus(Duration.ofDays(1));
    POLLING.waitUntil(
        "the connection's watermark is effective", () -> registry.isEffective(expected));
    assertThat(registry.isEffective(expected.plusSeconds(1))).isFalse();
  }

  @Test
  void eachConnectionIsADeliveryThatSurvivesARestart() throws Exception {
    List<String> messages = Stream.of("1", "2", "3").map(id -> createMessage(id, "NE|NE")).toList();
    try (MllpServer server = startServer(new AtomicBoolean(false));
        Socket first = openConnection(server);
        Socket second = openConnection(server)) {
      writeFrames(first, messages.subList(0, 2));
      writeFrames(second, messages.subList(2, 3));
    }
    registry.stateWatermark(WATERMARK);
    assertThat(registry.isEffective(WATERMARK)).isFalse();

    startServer(new AtomicBoolean(true));
    awaitWatermark();

    assertThat(messages)
        .map(message -> deliveries.get(message).offset())
        .containsExactly(0L, 1L, 0L);
    assertThat(deliveries.get(messages.get(0)).id())
        .isEqualTo(deliveries.get(messages.get(1)).id())
        .isNotEqualTo(deliveries.get(messages.get(2)).id());
  }

  @Test
  void aRejectedMessageKeepsItsPositionBeforeTheNextOne() throws Exception {
    var isAvailable = new AtomicBoolean(false);
    Socket socket = openConnection(startServer(isAvailable));
    String rejected = createMessage("rejected", "|");
    assertThat(exchangeText(socket, toFrame(rejected))).contains("MSA|AR");
    isAvailable.set(true);
    assertThat(exchangeText(socket, toFrame(ANSWERED))).contains("MSA|AA");

    registry.stateWatermark(WATERMARK);
    awaitWatermark();

    assertThat(deliveries).containsKeys(rejected, ANSWERED);
    Observation.Delivery first = deliveries.get(rejected);
    assertThat(deliveries.get(ANSWERED))
        .isEqualTo(new Observation.Delivery(first.id(), first.offset() + 1));
  }

  @Test
  void onlyAConnectionThatHasClosedOrdersTheAcknowledgedMessagesOfAnother() throws Exception {
    MllpServer server = startServer(new AtomicBoolean(true));
    List<String> messages = Stream.of("1", "2", "3").map(id -> createMessage(id, "|")).toList();
    Socket first = openConnection(server);
    exchangeText(first, toFrame(messages.get(0)));
    exchangeText(openConnection(server), toFrame(messages.get(1)));
    first.shutdownOutput();
    assertThat(first.getInputStream().readAllBytes()).hasSizeLessThan(2);
    exchangeText(openConnection(server), toFrame(messages.get(2)));

    assertThat(deliveries).containsOnlyKeys(messages);
    String firstId = deliveries.get(messages.get(0)).id();
    assertThat(deliveries.get(messages.get(1)).id()).isNotEqualTo(firstId);
    assertThat(deliveries.get(messages.get(2))).isEqualTo(new Observation.Delivery(firstId, 1));
  }

  @Test
  void aWatermarkFollowsTheMessagesOfAListenerWithAnotherSpool() throws Exception {
    String result = createMessage("1", "ER|NE");
    var isAvailable = new AtomicBoolean(false);
    exchangeText(openConnection(startServer(isAvailable)), toFrame(result));
    directory = directory.resolve("other");
    exchangeText(
        openConnection(startServer(new AtomicBoolean(true))), toFrame(ANSWERED + "ZWM|20260305\r"));
    assertThat(registry.isEffective(WATERMARK)).isFalse();

    isAvailable.set(true);
    awaitWatermark();
    assertThat(saved).contains(result);
  }

  @ParameterizedTest
  @CsvSource({"NE|NE,false,1", "NE|NE,true,0", "AL|NE,false,0"})
  void aStopReportsASenderThatMayStillWriteUnacknowledged(
      String mode, boolean isClosed, int expectedLossCount) throws Exception {
    try (MllpServer server = startServer(new AtomicBoolean(true))) {
      Socket socket = openConnection(server);
      writeFrames(socket, List.of(createMessage("1", mode)));
      if (isClosed) {
        socket.close();
      }
    }

    assertThat(saved).hasSize(1);
    assertThat(registry.listLosses()).hasSize(expectedLossCount);
    assertThat(registry.readStatus().drainedThroughBySession()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aResetIsReportedOnlyAfterAnUnacknowledgedMessage(int messageCount) throws Exception {
    try (MllpServer server = startServer(new AtomicBoolean(true));
        Socket socket = openConnection(server)) {
      writeFrames(socket, Collections.nCopies(messageCount, createMessage("1", "NE|NE")));
      socket.setSoLinger(true, 0);
    }

    assertThat(registry.listLosses()).hasSize(messageCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20})
  void aFrameThatEndsInsideItsHeaderIsReported(int length) throws Exception {
    try (MllpServer server = startServer(new AtomicBoolean(true));
        Socket socket = openConnection(server)) {
      socket
          .getOutputStream()
          .write(toFrame(createMessage("1", "NE|NE")).getBytes(UTF_8), 0, length);
    }

    assertThat(registry.listLosses()).singleElement().asString().contains("inside its MSH");
  }

  @Test
  void aMessageThatAsksOnlyForErrorsIsRetried() throws Exception {
    String result = createMessage("1", "ER|NE");
    var isAvailable = new AtomicBoolean(false);
    MllpServer server = startServer(isAvailable);
    assertThat(exchangeText(openConnection(server), toFrame(result))).contains("MSA|CE");
    isAvailable.set(true);
    assertThat(exchangeText(openConnection(server), toFrame(ANSWERED))).contains("MSA|AA");
    assertThat(saved).containsExactly(result, ANSWERED);
  }

  @Test
  void idleConnectionsDoNotExcludeANewSender() throws Exception {
    MllpServer server = startServer(new AtomicBoolean(true));
    for (int index = 0; index < CONNECTION_COUNT_MAX; index++) {
      openConnection(server);
    }

    assertThat(exchangeText(openConnection(server), toFrame(ANSWERED))).contains("MSA|AA");
  }

  private MllpServer startServer(AtomicBoolean isAvailable) throws IOException {
    var server =
        new MllpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            directory,
            (frame, delivery) -> {
              if (!isAvailable.get()) {
                throw new IOException("no quorum");
              }
              var text = new String(frame, UTF_8);
              if (delivery != null) {
                deliveries.put(text, delivery);
              }
              saved.add(text);
              if (text.contains("ZWM|")) {
                registry.stateWatermark(
                    text.contains("ZWM|20260305")
                        ? WATERMARK
                        : WATERMARK.minus(Duration.ofDays(1)));
              }
              return List.of();
            },
            registry,
            transitTimeout,
            new ServerSocket() {
              @Override
              public void close() throws IOException {
                if (!isClosed()) {
                  beforeClose.accept(getLocalSocketAddress());
                }
                super.close();
              }
            });
    resources.add(server);
    var _ =
        Executors.newVirtualThreadPerTaskExecutor()
            .submit(() -> {
              server.serveConnections();
              return null;
            });
    return server;
  }

  private void awaitWatermark() {
    POLLING.waitUntil("the watermark is effective", () -> registry.isEffective(WATERMARK));
  }

  private Socket openConnection(MllpServer server) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.setSoTimeout(60_000);
    resources.add(socket);
    return socket;
  }

  private static void writeFrames(Socket socket, List<String> messages) throws IOException {
    String frames = messages.stream().map(MllpDeliveryTest::toFrame).collect(Collectors.joining());
    socket.getOutputStream().write(frames.getBytes(UTF_8));
  }

  private static String exchangeText(Socket socket, String text) throws Exception {
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return new MinLLPReader(socket.getInputStream(), UTF_8).getMessage();
  }

  private static String createMessage(String controlId, String acknowledgementTypes) {
    return "MSH|^~\\&|LAB||||20260305||ORU^R01|"
        + controlId
        + "|P|2.5.1|||"
        + acknowledgementTypes
        + "\r";
  }

  private static String createHeartbeat(String watermark) {
    return createMessage("heartbeat", "NE|NE").replace("ORU^R01", "NMD^N02")
        + "ZWM|"
        + watermark
        + "\r";
  }

  private static String toFrame(String message) {
    return "\u000b" + message + "\u001c\r";
  }

  @Test
  void aVerticalTabInAMessageStartsNoFrame() throws Exception {
    String message = ANSWERED + "NTE|1||first\u000bsecond\r";
    exchangeText(openConnection(startServer(new AtomicBoolean(true))), toFrame(message));

    assertThat(saved).containsExactly(message);
  }
}
