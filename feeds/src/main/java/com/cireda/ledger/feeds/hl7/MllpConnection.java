package com.cireda.ledger.feeds.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import ca.uhn.hl7v2.llp.LLPException;
import ca.uhn.hl7v2.llp.MinLLPWriter;
import com.cireda.ledger.client.api.Observation.Delivery;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One sender's connection. Its frames without acknowledgements are a delivery of their own. */
final class MllpConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(MllpConnection.class);
  private static final int KEEPALIVE_SECONDS = 30;
  private static final int KEEPALIVE_PROBE_COUNT = 4;
  private static final Duration RETRANSMISSION_TIMEOUT_MAX = Duration.ofMinutes(2);

  /**
   * A link that answers no keepalive probe fails the connection. Otherwise it worked at the last
   * probe, and the sender's next retransmission delivers its frames.
   */
  static final Duration TRANSIT_TIMEOUT =
      RETRANSMISSION_TIMEOUT_MAX.plusSeconds((long) KEEPALIVE_SECONDS * KEEPALIVE_PROBE_COUNT);

  private static final int CONFIRMATION_TIMEOUT_SECONDS = 10;
  private static final int UNWRITTEN_REPLY_COUNT_MAX = 256;
  private static final Pattern COMPLETE_HEADER = Pattern.compile("MSH[^\\r\\n]{0,4096}[\\r\\n]");

  private final Socket socket;
  private final MllpFrames frames;
  private final FrameCommitter committer;
  private final ListenerSession session;
  private final AcknowledgedDeliveries deliveries;
  private @Nullable Delivery nextAcknowledged;
  private final String deliveryId = UUID.randomUUID().toString();
  private final Semaphore replyPermits = new Semaphore(UNWRITTEN_REPLY_COUNT_MAX);

  /** Replies are written in the background, so a sender that reads none blocks no other. */
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  private final AtomicLong frameCount = new AtomicLong();
  private volatile Instant statedWatermark = Instant.MIN;
  private volatile long readStartNanos = System.nanoTime();
  private volatile boolean hasUnacknowledgedFrames;

  MllpConnection(
      Socket socket,
      FrameCommitter committer,
      ListenerSession session,
      AcknowledgedDeliveries deliveries)
      throws IOException {
    this.deliveries = deliveries;
    this.socket = socket;
    this.committer = committer;
    this.session = session;
    frames = new MllpFrames(socket.getInputStream());
  }

  /** Returns zero during a commit, and for a sender that would not resend after a close. */
  Duration getIdleTime() {
    return !hasUnacknowledgedFrames && getBacklog().isIdle() && getLastWrite().isDone()
        ? Duration.ofNanos(System.nanoTime() - readStartNanos)
        : Duration.ZERO;
  }

  /**
   * Returns the highest watermark that no frame in transit can precede. TCP orders the frames of a
   * connection, and a sender that waits for acknowledgements knows which have arrived.
   */
  Instant getWatermarkLimit() {
    return isKnownToResend() ? Instant.MAX : statedWatermark;
  }

  BacklogInputStream getBacklog() {
    return frames.getBacklog();
  }

  /** Returns at the end of the stream, once every frame is queued, saved or reported as lost. */
  void readFrames() {
    boolean isComplete = false;
    try {
      socket.setKeepAlive(true);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, KEEPALIVE_PROBE_COUNT);
      socket.setTcpNoDelay(true);
      for (String frame = frames.readFrame(); frame != null; frame = frames.readFrame()) {
        acceptFrame(frame);
        readStartNanos = System.nanoTime();
      }
      isComplete = !frames.isAborted();
    } catch (IOException e) {
      logEnd(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      if (nextAcknowledged != null) {
        deliveries.releaseDelivery(nextAcknowledged);
      }
      // A health check sends nothing, and may end with a reset.
      boolean isProbe = frameCount.get() == 0 && frames.isAborted() && !socket.isClosed();
      if (!isComplete && !isProbe && !isKnownToResend()) {
        session.reportLoss(
            "the MLLP connection from "
                + socket.getInetAddress().getHostAddress()
                + " ended before its sender had closed it");
      }
    }
  }

  /** Asks the sender to close the connection. */
  void closeOutputAfterReplies() {
    appendWrite(socket::shutdownOutput);
  }

  void closeAfterReplies() {
    appendWrite(socket::close);
  }

  void close() throws IOException {
    socket.close();
  }

  private boolean isKnownToResend() {
    return frameCount.get() > 0 && !hasUnacknowledgedFrames;
  }

  private void acceptFrame(String frame) throws InterruptedException {
    boolean isInterrupted = MllpFrames.isInterrupted(frame);
    if (isInterrupted && !COMPLETE_HEADER.matcher(frame).find()) {
      if (!isKnownToResend()) {
        session.reportLoss("an MLLP frame ended inside its MSH segment");
      }
      return;
    }
    boolean isUnacknowledged = !new Acknowledgements(frame).isSuccessAnswered();
    // Set before frameCount, so that isKnownToResend is not true in between.
    if (isUnacknowledged) {
      hasUnacknowledgedFrames = true;
    }
    var delivery = new Delivery(deliveryId, frameCount.getAndIncrement());
    if (hasUnacknowledgedFrames
        && !MllpFrames.isIncomplete(frame)
        && Hl7Reader.hasWatermark(frame)) {
      statedWatermark = session.parseWatermark(frame);
    }
    if (isUnacknowledged) {
      session.markUnacknowledged();
      committer.acceptFrame(frame, delivery, this::sendReplies);
    } else if (!isInterrupted) { // Its sender repeats an interrupted frame.
      replyPermits.acquire();
      committer.acceptFrame(
          frame,
          assignAcknowledgedDelivery(),
          Hl7Reader.hasWatermark(frame) ? this::sendRepliesAfterConfirmation : this::sendReplies);
      appendWrite(replyPermits::release);
    }
  }

  private Delivery assignAcknowledgedDelivery() throws InterruptedException {
    Delivery delivery = nextAcknowledged != null ? nextAcknowledged : deliveries.acquireDelivery();
    nextAcknowledged = new Delivery(delivery.id(), delivery.offset() + 1);
    return delivery;
  }

  private synchronized CompletableFuture<Void> getLastWrite() {
    return lastWrite;
  }

  /**
   * Lets a watermark take effect before its acknowledgement, while the connection is still read.
   */
  private synchronized void sendRepliesAfterConfirmation(List<String> replies) {
    lastWrite =
        CompletableFuture.allOf(
            lastWrite,
            session
                .requestConfirmation()
                .completeOnTimeout(null, CONFIRMATION_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    sendReplies(replies);
  }

  private synchronized void sendReplies(List<String> replies) {
    for (String reply : replies) {
      appendWrite(() -> new MinLLPWriter(socket.getOutputStream(), ISO_8859_1).writeMessage(reply));
    }
  }

  private interface Write {
    void run() throws IOException, LLPException;
  }

  private synchronized void appendWrite(Write write) {
    lastWrite =
        lastWrite.thenRunAsync(
            () -> {
              try {
                write.run();
              } catch (IOException | LLPException e) {
                logEnd(e);
              }
            },
            Thread::startVirtualThread);
  }

  private void logEnd(Exception cause) {
    LOGGER.debug(
        "The connection from {} ended: {}", socket.getRemoteSocketAddress(), cause.getMessage());
  }
}
