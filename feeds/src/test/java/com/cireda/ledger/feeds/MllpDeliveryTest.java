package com.cireda.ledger.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ca.uhn.hl7v2.llp.MinLLPReader;
import com.cireda.ledger.feeds.hl7.MllpServer;
import com.cireda.ledger.feeds.hl7.SpoolDirectory;
import com.cireda.ledger.testing.KnownIssue;
import com.cireda.ledger.testing.Polling;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener loses no frame that its sender may never resend. */
class MllpDeliveryTest {
  private static final String ANSWERED = createMessage("last", "|");
  private static final Polling POLLING = new Polling(Duration.ofMillis(10), Duration.ofMinutes(1));

  private final List<String> saved = new CopyOnWriteArrayList<>();
  private final List<AutoCloseable> resources = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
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
      for (int index = 0; index < 64; index++) {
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
    expected.add(heartbeat);
    assertThat(saved).isEqualTo(expected);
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

    POLLING.waitUntil("the heartbeat is saved", () -> saved.contains(heartbeat));
    expected.add(heartbeat);
    assertThat(saved).containsSequence(expected);
  }

  @Test
  void aHeartbeatFollowsTheMessagesOfWaitingConnections() throws Exception {
    MllpServer server = startServer(new AtomicBoolean(true));
    var sockets = new ArrayList<Socket>();
    for (int index = 0; index < 70; index++) {
      sockets.add(openConnection(server));
      writeFrames(sockets.getLast(), List.of(createMessage("result" + index, "NE|NE")));
    }
    POLLING.waitUntil("the served connections' messages are saved", () -> saved.size() >= 64);
    String heartbeat = ANSWERED + "ZWM|20260305\r";

    assertThat(exchangeText(sockets.getFirst(), toFrame(heartbeat))).contains("MSA|AA");
    assertThat(saved).hasSize(71).endsWith(heartbeat);
  }

  @Test
  void aConnectionThatHasWaitedIsNotClosedUnread() throws Exception {
    MllpServer server = startServer(new AtomicBoolean(true));
    var sockets = new ArrayList<Socket>();
    for (int index = 0; index < 66; index++) {
      sockets.add(openConnection(server));
      // The next connection is accepted while a long frame is still being read.
      String note = index < 64 ? "" : "NTE|1||" + "x".repeat(30_000) + "\r";
      writeFrames(sockets.getLast(), List.of(createMessage("result" + index, "NE|NE") + note));
    }
    POLLING.waitUntil("the served connections' messages are saved", () -> saved.size() >= 64);
    // Longer than the idle time after which a connection may be closed.
    Thread.sleep(Duration.ofMillis(2500));
    sockets.get(0).close();
    POLLING.waitUntil("a waiting connection's message is saved", () -> saved.size() >= 65);

    assertThat(saved.get(64)).contains("result64");
  }

  @Test
  void anImportWaitsForFramesThatAreSpooledDuringItsWait() throws Exception {
    Files.createDirectory(directory.resolve("rejected"));
    Path queued = Files.createDirectory(directory.resolve("queued"));
    Path first = Files.createFile(queued.resolve("1".repeat(18) + ".hl7"));
    var messages =
        new PrintWriter(Writer.nullWriter()) {
          // Called after the first listing: the listener saves one frame and spools another.
          @Override
          public void println(String message) {
            assertThat(first.toFile().renameTo(queued.resolve("2".repeat(18) + ".hl7").toFile()))
                .isTrue();
          }
        };

    assertThatThrownBy(() -> new SpoolDirectory(directory).awaitFrames(Duration.ZERO, messages))
        .hasMessageContaining("unsaved MLLP messages");
  }

  @Test
  @KnownIssue("TG3")
  void theMessagesOfSuccessiveConnectionsKeepTheirOrder() throws Exception {
    MllpServer server = startServer(new AtomicBoolean(true));
    var expected = new ArrayList<String>();
    for (int index = 0; index < 40; index++) {
      // A long message fits the socket's buffer, and takes longer to read than the next one.
      expected.add(
          createMessage("result" + index, "NE|NE") + "NTE|1\r".repeat(index % 2 == 0 ? 10_000 : 0));
      try (Socket socket = openConnection(server)) {
        writeFrames(socket, List.of(expected.getLast()));
      }
    }

    POLLING.waitUntil("all messages are saved", () -> saved.size() == expected.size());
    assertThat(saved.stream().map(expected::indexOf).toList()).isSorted();
  }

  @Test
  @KnownIssue("LE1")
  void aWatermarkFollowsTheMessagesOfAListenerWithAnotherSpool() throws Exception {
    String result = createMessage("1", "ER|NE");
    String heartbeat = ANSWERED + "ZWM|20260305\r";
    exchangeText(openConnection(startServer(new AtomicBoolean(false))), toFrame(result));
    directory = directory.resolve("other");
    exchangeText(openConnection(startServer(new AtomicBoolean(true))), toFrame(heartbeat));

    assertThat(saved).isNotEqualTo(List.of(heartbeat));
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
    for (int index = 0; index < 64; index++) {
      openConnection(server);
    }

    assertThat(exchangeText(openConnection(server), toFrame(ANSWERED))).contains("MSA|AA");
  }

  private MllpServer startServer(AtomicBoolean isAvailable) throws IOException {
    var server =
        new MllpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            directory,
            frame -> {
              if (!isAvailable.get()) {
                throw new IOException("no quorum");
              }
              saved.add(new String(frame, UTF_8));
              return List.of();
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
