package com.cireda.ledger.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ca.uhn.hl7v2.llp.MinLLPReader;
import ca.uhn.hl7v2.llp.MinLLPWriter;
import com.cireda.ledger.feeds.hl7.MllpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MllpServerTest {
  @TempDir Path directory;

  private static void startServing(MllpServer server) {
    var _ =
        Executors.newVirtualThreadPerTaskExecutor()
            .submit(() -> {
              server.serveConnections();
              return null;
            });
  }

  /**
   * The first commit has {@code outcome}. A message in original mode marks the end of its replies.
   */
  @ParameterizedTest
  @CsvSource({
    "AL,NE,saved,CA,1",
    "AL,,saved,CA,1",
    "AL,AL,saved,CA AA,1",
    "NE,AL,saved,AA,1",
    "ER,ER,saved,'',1",
    "NE,NE,saved,'',1",
    "AL,ER,quarantined,CA AE,1",
    "SU,SU,quarantined,CA,1",
    "AL,AL,unavailable,CE,1",
    "NE,ER,unavailable,AR,2",
    "SU,NE,unavailable,'',1",
    "NE,NE,unavailable,'',2"
  })
  void sendsTheAcknowledgementsThatTheHeaderRequests(
      String acceptType,
      String applicationType,
      String outcome,
      String expectedCodes,
      int expectedCommitCount)
      throws Exception {
    var commitCount = new AtomicInteger();
    MllpServer.Handler handler =
        (_, _) -> {
          String current = commitCount.getAndIncrement() == 0 ? outcome : "saved";
          if (current.equals("unavailable")) {
            throw new IOException("no quorum");
          }
          return current.equals("saved") ? List.of() : List.of("bad value");
        };
    try (var server =
            new MllpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                directory,
                handler,
                new FakeSessionRegistry());
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      startServing(server);
      var writer = new MinLLPWriter(socket.getOutputStream(), UTF_8);
      var reader = new MinLLPReader(socket.getInputStream(), UTF_8);
      String header = "MSH|^~\\&|LAB||||20260305||ORU^R01|%s|P|2.5.1|||%s|%s\r";
      writer.writeMessage(
          header.formatted("first", acceptType, Objects.toString(applicationType, "")));
      writer.writeMessage(header.formatted("last", "", ""));
      List<String> codes = new ArrayList<>();
      for (String reply = reader.getMessage();
          !reply.contains("MSA|AA|last");
          reply = reader.getMessage()) {
        codes.add(reply.replaceFirst("(?s).*MSA\\|(..)\\|first.*", "$1"));
      }
      assertThat(String.join(" ", codes)).isEqualTo(expectedCodes);
      assertThat(commitCount).hasValue(expectedCommitCount + 1);
    }
  }

  @Test
  void answersEachFrameWithTheOutcomeOfItsCommit() throws Exception {
    MllpServer.Handler handler =
        (frame, _) -> {
          String text = new String(frame, UTF_8);
          if (text.contains("unavailable")) {
            throw new IOException("no quorum");
          }
          return text.contains("Zoë") ? List.of() : List.of("bad|value\r");
        };
    try (var server =
            new MllpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                directory,
                handler,
                new FakeSessionRegistry());
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      startServing(server);
      var writer = new MinLLPWriter(socket.getOutputStream(), UTF_8);
      var reader = new MinLLPReader(socket.getInputStream(), UTF_8);
      for (String name : List.of("Zoë", "unavailable", "Max")) {
        writer.writeMessage(
            "MSH|^~\\&|LAB|A|LEDGER|B|20260305||ORU^R01|id-"
                + name
                + "|P|2.3\rPID|1||p||"
                + name
                + "\r");
      }
      writer.writeMessage("not HL7");
      assertThat(reader.getMessage())
          .startsWith("MSH|^~\\&|LEDGER|B|LAB|A|")
          .contains("|ACK^R01|")
          .endsWith("|P|2.3\rMSA|AA|id-Zoë|\r");
      assertThat(reader.getMessage())
          .endsWith("MSA|AR|id-unavailable|Not saved, resend: no quorum\r");
      assertThat(reader.getMessage()).endsWith("MSA|AE|id-Max|Quarantined: bad value \r");
      assertThat(reader.getMessage())
          .contains("|ACK^^ACK|", "|2.5.1\rMSA|AE||")
          .endsWith("\rERR|||207^^HL70357|E|||Quarantined: bad value \r");
    }
  }
}
