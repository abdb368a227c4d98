package com.cireda.ledger.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ca.uhn.hl7v2.llp.MinLLPReader;
import ca.uhn.hl7v2.llp.MinLLPWriter;
import com.cireda.ledger.testing.Polling;
import com.google.common.collect.Lists;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Imports and a listener, as processes, reach the expected state while they and nodes are killed.
 */
@EndToEnd
@Tag("slow")
class FeedFaultTest {
  private static final int KILL_COUNT = 2;
  private static final int ATTEMPT_COUNT_MAX = 30;
  private static final String WATERMARK = "2026-03-06T00:00:00Z";
  private static final Polling POLLING = new Polling(Duration.ofMillis(10), Duration.ofMinutes(3));

  @RegisterExtension final FeedFixture feed = new FeedFixture();
  private final Random random = new Random(1);
  private final List<ResultHistory> histories = new ArrayList<>();
  private Process connector;

  @AfterEach
  void killConnector() throws InterruptedException {
    if (connector != null) {
      connector.destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"hl7", "ndjson", "csv"})
  void anImportConvergesAfterKills(String extension) throws Exception {
    feed.createSource("lab");
    Object[] arguments = {
      "--enroll",
      "--watermark",
      WATERMARK,
      "--mapping",
      feed.writeFile("mapping.yaml", ResultHistory.MAPPING),
      feed.writeFile(
          "results." + extension,
          ResultHistory.formatFile(extension, createRecords(extension, 1500)))
    };
    for (int killIndex = 0; killIndex < KILL_COUNT; killIndex++) {
      startConnector("import", arguments);
      // A batch's patients are enrolled just before its facts are sent.
      String memberPath = "/v1/members/" + feed.sourceId + 900 * killIndex;
      POLLING.waitUntil(memberPath + " exists", () -> feed.admin.find(memberPath).isPresent());
      killRandomNode();
      killConnector();
      if (!feed.readWatermark().equals("none")) {
        checkState();
      }
      feed.getProcesses().startNodes();
    }
    killRandomNode();
    feed.runCommand("import", arguments).requireSuccess();
    checkState();
  }

  @Test
  void aListenerConvergesAfterKills() throws Exception {
    feed.createSource("lab");
    List<String> messages = createRecords("hl7", 10);
    for (List<String> part : Lists.partition(messages, messages.size() / KILL_COUNT)) {
      int killIndex = random.nextInt(5, part.size() - 20);
      try (Socket socket = startListener()) {
        sendUntilSaved(socket, part.subList(0, killIndex));
        writeMessage(socket, part.get(killIndex));
        feed.getProcesses().killNode("n1");
        killConnector();
      }
      try (Socket socket = startListener()) {
        sendUntilSaved(socket, part.subList(killIndex, killIndex + 10));
        feed.getProcesses().killNode("n" + random.nextInt(2, 4));
        // Without a quorum, these reach only the spool, and their sender never repeats them.
        for (String message : part.subList(killIndex + 10, part.size() - 1)) {
          writeMessage(socket, message.replace("2.5.1", "2.5.1|||NE|NE"));
        }
        assertThat(exchangeMessage(socket, part.getLast())).contains("MSA|AR");
        killConnector();
      }
      feed.getProcesses().startNodes();
    }
    try (Socket socket = startListener()) {
      sendUntilSaved(socket, List.of(FeedFixture.createMessage("NMD^N02", 0, "ZWM|202603060000")));
    }
    // The ledger cannot know that a kill left no unread message. Nothing is resent here.
    assertThat(feed.readWatermark()).isEqualTo("none");
    List<String> itemIds =
        feed.readQuarantine().stream().map(item -> item.required("quarantineId").asText()).toList();
    assertThat(itemIds)
        .hasSizeGreaterThanOrEqualTo(2 * KILL_COUNT)
        .allMatch(id -> id.startsWith("mllp-"));
    for (String itemId : itemIds) {
      feed.runCommand("quarantine resolve", "--reason=nothing was lost", itemId).requireSuccess();
    }
    checkState();
  }

  private List<String> createRecords(String extension, int patientCount) {
    List<String> records = new ArrayList<>();
    for (int index = 0; index < patientCount; index++) {
      histories.add(new ResultHistory(random));
      records.addAll(histories.getLast().formatRecords(extension, "@" + index));
    }
    return records;
  }

  private void checkState() {
    IntStream.range(0, histories.size())
        .parallel()
        .forEach(index ->
            assertThat(feed.readFactField("@" + index, "value"))
                .as("patient %d", index)
                .containsExactlyInAnyOrderElementsOf(histories.get(index).listExpectedValues()));
    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(feed.readWatermark()).isEqualTo(WATERMARK);
  }

  private void killRandomNode() throws IOException, InterruptedException {
    feed.getProcesses().killNode("n" + random.nextInt(1, 4));
  }

  private void startConnector(String command, Object... arguments) throws IOException {
    connector =
        feed.createProcess("-Xmx512m", command, arguments)
            .redirectError(ProcessBuilder.Redirect.appendTo(new File("target/connector.log")))
            .start();
  }

  /** The short timeout ends the wait for a quorum, but may also end a start on a busy machine. */
  private Socket startListener() throws IOException {
    for (int attempt = 0; attempt < ATTEMPT_COUNT_MAX; attempt++) {
      startConnector("mllp", "--enroll", "--port=0", "--timeout=2");
      Optional<String> line =
          connector.inputReader().lines().filter(text -> text.startsWith("Listening")).findFirst();
      if (line.isPresent()) {
        var socket =
            new Socket(
                InetAddress.getLoopbackAddress(),
                Integer.parseInt(line.get().replaceFirst(".*:", "")));
        socket.setSoTimeout(180_000);
        return socket;
      }
    }
    throw new IOException("the listener did not start; see target/connector.log");
  }

  private void sendUntilSaved(Socket socket, List<String> messages) throws Exception {
    for (String message : messages) {
      String reply = exchangeMessage(socket, message);
      for (int attempt = 1; reply.contains("MSA|AR") && attempt < ATTEMPT_COUNT_MAX; attempt++) {
        reply = exchangeMessage(socket, message);
      }
      assertThat(reply).contains("MSA|AA");
    }
  }

  private String exchangeMessage(Socket socket, String message) throws Exception {
    writeMessage(socket, message);
    return new MinLLPReader(socket.getInputStream(), UTF_8).getMessage();
  }

  private void writeMessage(Socket socket, String message) throws Exception {
    new MinLLPWriter(socket.getOutputStream(), UTF_8)
        .writeMessage(message.replace("@", feed.sourceId));
  }
}
