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
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class MllpServerTest {
  @Test
  void answersEachFrameWithTheOutcomeOfItsCommit() throws Exception {
    MllpServer.Handler handler =
        frame -> {
          String text = new String(frame, UTF_8);
          if (text.contains("unavailable")) {
            throw new IOException("no quorum");
          }
          return text.contains("Zoë") ? List.of() : List.of("bad|value\r");
        };
    try (var server =
            new MllpServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), handler);
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      var _ =
          Executors.newVirtualThreadPerTaskExecutor()
              .submit(() -> {
                server.serveConnections();
                return null;
              });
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
