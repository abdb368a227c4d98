package com.cireda.ledger.feeds.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import ca.uhn.hl7v2.llp.LLPException;
import ca.uhn.hl7v2.llp.MinLLPReader;
import ca.uhn.hl7v2.llp.MinLLPWriter;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.apache.commons.io.input.ProxyInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives HL7 messages over MLLP and acknowledges each only after its handler has returned. */
public final class MllpServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MllpServer.class);
  private static final int CONNECTION_COUNT_MAX = 64;

  /** The length of MSA-3. */
  private static final int TEXT_MESSAGE_LENGTH_MAX = 80;

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmssxx", Locale.ROOT).withZone(ZoneOffset.UTC);

  /** Commits one frame. */
  public interface Handler {
    /** Returns the causes of quarantine, if any. An exception means that it may not be saved. */
    List<String> commitFrame(byte[] frame) throws IOException;
  }

  private final ServerSocket serverSocket;
  private final Handler handler;
  private final Set<Socket> connections = ConcurrentHashMap.newKeySet();

  public MllpServer(InetSocketAddress address, Handler handler) throws IOException {
    this.handler = handler;
    serverSocket = new ServerSocket(address.getPort(), CONNECTION_COUNT_MAX, address.getAddress());
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  /** Accepts connections until {@link #close}. */
  public void serveConnections() throws IOException {
    try {
      while (true) {
        Socket socket = serverSocket.accept();
        if (connections.size() >= CONNECTION_COUNT_MAX) {
          LOGGER.warn("Refused a connection: {} are open", CONNECTION_COUNT_MAX);
          socket.close();
        } else {
          connections.add(socket);
          Thread.startVirtualThread(() -> serveConnection(socket));
        }
      }
    } catch (IOException e) {
      if (!serverSocket.isClosed()) {
        throw e;
      }
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      socket.setKeepAlive(true);
      socket.setTcpNoDelay(true);
      var input = new FrameInput(socket.getInputStream());
      // ISO 8859-1 maps bytes to characters one to one, which leaves decoding to the handler.
      var reader = new MinLLPReader(input, ISO_8859_1);
      var writer = new MinLLPWriter(socket.getOutputStream(), ISO_8859_1);
      for (String frame = reader.getMessage(); frame != null; frame = reader.getMessage()) {
        input.frameByteCount = 0;
        writer.writeMessage(acknowledgeFrame(frame));
      }
    } catch (LLPException e) {
      LOGGER.warn(
          "Closed the connection from {}: invalid MLLP framing", socket.getRemoteSocketAddress());
    } catch (IOException e) {
      LOGGER.debug(
          "The connection from {} ended: {}", socket.getRemoteSocketAddress(), e.getMessage());
    } finally {
      connections.remove(socket);
    }
  }

  private String acknowledgeFrame(String frame) {
    try {
      List<String> causes = handler.commitFrame(frame.getBytes(ISO_8859_1));
      return causes.isEmpty()
          ? createAcknowledgement(frame, "AA", "")
          : createAcknowledgement(frame, "AE", "Quarantined: " + causes.getFirst());
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("A message was not saved: {}", e.getClass().getSimpleName());
      return createAcknowledgement(frame, "AR", "Not saved, resend: " + e.getMessage());
    }
  }

  /** Built from the raw header, because a message that cannot be parsed also needs an answer. */
  private static String createAcknowledgement(String frame, String code, String text) {
    String header =
        frame
            .substring(Math.max(0, frame.indexOf("MSH")))
            .lines()
            .findFirst()
            .filter(line -> line.startsWith("MSH") && line.length() > 8)
            .orElse("MSH|^~\\&|");
    String separator = header.substring(3, 4);
    String[] fields = (header + separator.repeat(12)).split(Pattern.quote(separator), -1);
    String component = header.substring(4, 5);
    String event = (fields[8] + component).split(Pattern.quote(component), -1)[1];
    String version = MessageContext.getFirstNonEmpty(fields[11], "2.5.1");
    // MSH-9 has a third component, the message structure, since version 2.3.1.
    String structure = version.compareTo("2.3.1") >= 0 ? component + "ACK" : "";
    String safeText = text.replaceAll("[^\\w ,.:'()-]", " ").replace(separator, " ");
    // Since version 2.5 the cause belongs in ERR; code 207 is an application error.
    String error =
        text.isEmpty() || version.compareTo("2.5") < 0
            ? ""
            : String.join(
                    separator,
                    "ERR",
                    "",
                    "",
                    String.join(component, "207", "", "HL70357"),
                    "E",
                    "",
                    "",
                    safeText)
                + "\r";
    String controlId = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    return String.join(
            separator,
            "MSH",
            fields[1],
            fields[4],
            fields[5],
            fields[2],
            fields[3],
            TIME.format(Instant.now()),
            "",
            "ACK" + component + event + structure,
            controlId,
            MessageContext.getFirstNonEmpty(fields[10], "P"),
            version)
        + "\r"
        + String.join(
            separator,
            "MSA",
            code,
            fields[9],
            safeText.substring(0, Math.min(safeText.length(), TEXT_MESSAGE_LENGTH_MAX)))
        + "\r"
        + error;
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
    for (Socket socket : connections) {
      socket.close();
    }
  }

  /** Fails a frame that never ends, which HAPI would buffer without limit. */
  private static final class FrameInput extends ProxyInputStream {
    long frameByteCount;

    FrameInput(InputStream input) {
      super(input);
    }

    @Override
    protected void afterRead(int byteCount) throws IOException {
      frameByteCount += byteCount;
      if (frameByteCount > Hl7Reader.MESSAGE_LENGTH_MAX) {
        LOGGER.warn("Closing a connection: a frame exceeds {} bytes", Hl7Reader.MESSAGE_LENGTH_MAX);
        throw new IOException("frame too long");
      }
    }
  }
}
