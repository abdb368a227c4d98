package com.cireda.ledger.feeds.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import ca.uhn.hl7v2.llp.LLPException;
import ca.uhn.hl7v2.llp.MinLLPWriter;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One sender's connection. */
final class MllpConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(MllpConnection.class);
  private static final int KEEPALIVE_SECONDS = 30;

  static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(10);

  /** A frame with a watermark. Of two with the same one, the longer may also have facts. */
  private record WaitingFrame(Instant watermark, int length, long sequence) {
    static final Comparator<WaitingFrame> COMMIT_ORDER =
        Comparator.comparing(WaitingFrame::watermark)
            .thenComparing(WaitingFrame::length, Comparator.reverseOrder())
            .thenComparingLong(WaitingFrame::sequence);
  }

  private final Socket socket;
  private final BacklogInputStream input;

  /** Rises with each accepted connection. */
  private final long sequence;

  /** Replies are written in the background, so a sender that reads none blocks no other. */
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  private volatile long readStartNanos = System.nanoTime();
  private volatile boolean isClosable = true;
  private volatile boolean isAcknowledging;
  private volatile @Nullable WaitingFrame waitingFrame;

  MllpConnection(Socket socket, long sequence) throws IOException {
    this.socket = socket;
    this.sequence = sequence;
    input = new BacklogInputStream(socket.getInputStream());
  }

  /** Returns zero during a commit, and for a sender that would not resend after a close. */
  Duration getIdleTime() {
    return isClosable ? Duration.ofNanos(System.nanoTime() - readStartNanos) : Duration.ZERO;
  }

  /** Whether frames that their sender may count as delivered have arrived and are not queued. */
  boolean hasBacklog() {
    return !isAcknowledging && input.hasBacklog();
  }

  void serveFrames(FrameCommitter committer, Supplier<List<MllpConnection>> connections) {
    try (socket) {
      socket.setKeepAlive(true);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
      socket.setTcpNoDelay(true);
      var frames = new MllpFrames(input);
      for (String frame = frames.readFrame(); frame != null; frame = frames.readFrame()) {
        isClosable = false;
        boolean resends = new Acknowledgements(frame).isSuccessAnswered();
        isAcknowledging = resends;
        if (Hl7Reader.hasWatermark(frame)) {
          awaitBacklogs(frame, connections.get());
        }
        // Such a sender repeats a frame that was interrupted, unless its size is the cause.
        if (!resends
            || !MllpFrames.isIncomplete(frame)
            || frame.length() > Hl7Reader.MESSAGE_LENGTH_MAX) {
          committer.acceptFrame(frame, this::sendReplies);
        }
        if (resends) {
          getLastWrite().join();
        }
        isAcknowledging = false;
        readStartNanos = System.nanoTime();
        isClosable = resends;
      }
    } catch (IOException e) {
      logEnd(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Lets the watermark in {@code frame} pass no other connection's backlog. */
  private void awaitBacklogs(String frame, List<MllpConnection> connections)
      throws InterruptedException {
    var own = new WaitingFrame(Hl7Reader.readWatermark(frame), frame.length(), sequence);
    waitingFrame = own;
    for (MllpConnection other : connections) {
      // No connection waits for one that is acknowledging, so that one cannot cause a deadlock.
      while ((isAcknowledging || !other.isWaitingFor(own)) && other.hasBacklog()) {
        Thread.sleep(BACKLOG_POLL_INTERVAL);
      }
    }
    waitingFrame = null;
  }

  private boolean isWaitingFor(WaitingFrame frame) {
    WaitingFrame own = waitingFrame;
    return own != null && WaitingFrame.COMMIT_ORDER.compare(own, frame) >= 0;
  }

  void close() throws IOException {
    socket.close();
  }

  private synchronized CompletableFuture<Void> getLastWrite() {
    return lastWrite;
  }

  private synchronized void sendReplies(List<String> replies) {
    for (String reply : replies) {
      lastWrite = lastWrite.thenRunAsync(() -> writeReply(reply), Thread::startVirtualThread);
    }
  }

  private void writeReply(String reply) {
    try {
      new MinLLPWriter(socket.getOutputStream(), ISO_8859_1).writeMessage(reply);
    } catch (IOException | LLPException e) {
      logEnd(e);
    }
  }

  private void logEnd(Exception cause) {
    LOGGER.debug(
        "The connection from {} ended: {}", socket.getRemoteSocketAddress(), cause.getMessage());
  }
}
