package com.cireda.ledger.feeds.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import ca.uhn.hl7v2.llp.LLPException;
import ca.uhn.hl7v2.llp.MinLLPReader;
import ca.uhn.hl7v2.llp.MinLLPWriter;
import com.cireda.ledger.feeds.hl7.Acknowledgements.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.input.ProxyInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives HL7 messages over MLLP and acknowledges each only after its handler has returned. */
public final class MllpServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MllpServer.class);
  private static final int CONNECTION_COUNT_MAX = 64;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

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
        for (String reply : commitFrame(frame)) {
          writer.writeMessage(reply);
        }
      }
    } catch (LLPException e) {
      LOGGER.warn(
          "Closed the connection from {}: invalid MLLP framing", socket.getRemoteSocketAddress());
    } catch (IOException e) {
      LOGGER.debug(
          "The connection from {} ended: {}", socket.getRemoteSocketAddress(), e.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      connections.remove(socket);
    }
  }

  /** Returns the acknowledgements to send. */
  private List<String> commitFrame(String frame) throws InterruptedException {
    var acknowledgements = new Acknowledgements(frame);
    while (true) {
      try {
        List<String> causes = handler.commitFrame(frame.getBytes(ISO_8859_1));
        return causes.isEmpty()
            ? acknowledgements.formatReplies(Outcome.SAVED, "")
            : acknowledgements.formatReplies(
                Outcome.QUARANTINED, "Quarantined: " + causes.getFirst());
      } catch (IOException | RuntimeException e) {
        LOGGER.warn("A message was not saved: {}", e.getClass().getSimpleName());
        if (acknowledgements.isAnyRequested() || serverSocket.isClosed()) {
          return acknowledgements.formatReplies(
              Outcome.NOT_SAVED, "Not saved, resend: " + e.getMessage());
        }
        // This sender cannot learn of the failure, so it would never resend.
        Thread.sleep(RETRY_DELAY);
      }
    }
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
