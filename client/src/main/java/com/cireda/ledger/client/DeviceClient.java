package com.cireda.ledger.client;

import com.cireda.ledger.client.api.AccessReply;
import com.cireda.ledger.client.api.DeviceKeys;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.DecodedReply;
import com.cireda.ledger.client.compact.HeldContent;
import com.cireda.ledger.client.compact.HeldPackages;
import com.cireda.ledger.client.compact.ReplyReader;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The stateless calls of one device. {@code Tablet} adds the outbox and the packages. */
public final class DeviceClient {
  private static final long MAX_POLL_SECONDS = 50;

  /** The last poll ends up to 1.5 s late. Waiting for it frees its connection for the next sync. */
  private static final long POLL_OVERRUN_MILLIS = 2000;

  /**
   * Short enough that an alert is not late because one poll failed. It doubles with each failure.
   */
  private static final Duration FIRST_RECONNECT_DELAY = Duration.ofSeconds(4);

  private static final Duration MAX_RECONNECT_DELAY = Duration.ofSeconds(30);

  private final Transport transport;
  private final String deviceId;
  private final String token;
  private final AtomicBoolean wasPollUnauthenticated = new AtomicBoolean();

  public DeviceClient(Transport transport, String deviceId, String token) {
    this.transport = transport;
    this.deviceId = deviceId;
    this.token = token;
  }

  public String getDeviceId() {
    return deviceId;
  }

  /**
   * Returns the HTTP request, for callers that send it through {@link Transport#send}. It prefers
   * the gateway of the device's last sync, which has cached the content of its packages.
   */
  public Request createSyncRequest(SyncRequest body) {
    return createSyncRequest("application/json", Json.encode(body));
  }

  private Request createSyncRequest(String contentType, byte[] body) {
    String path = Request.formatPath("/v1/devices/%s/sync", deviceId);
    return new Request("POST", path, token, contentType, body, true, null, deviceId)
        .withCompression();
  }

  /** The same in the compact representation, whose reply {@link CompactCodec#parseReply} reads. */
  public Request createCompactSyncRequest(SyncRequest body, List<Long> heldDigests) {
    return createSyncRequest(
        CompactFormat.MEDIA_TYPE, CompactCodec.encodeRequest(body, heldDigests));
  }

  /** The same for an incremental sync, whose reply a {@link ReplyReader} reads. */
  public Request createIncrementalSyncRequest(
      SyncRequest body, HeldPackages held, Wire.Incremental incremental) {
    return createSyncRequest(
        CompactFormat.MEDIA_TYPE, CompactCodec.encodeRequest(body, held, incremental));
  }

  /** The same for a caller that builds the message. */
  public Request createSyncRequest(Wire.SyncRequest message) {
    return createSyncRequest(CompactFormat.MEDIA_TYPE, message.toByteArray());
  }

  /** Starts an incremental sync, for a caller that can resend fewer actions if the link fails. */
  public ReplyReader openSync(SyncRequest body, HeldPackages held, Wire.Incremental incremental) {
    return new ReplyReader(
        transport.openStream(
            createIncrementalSyncRequest(body, held, incremental)
                .withSplittable(body.actions().size() > 1)));
  }

  public Duration getRequestTimeout() {
    return transport.getOptions().timeouts().request();
  }

  /** Returns a reply of status 200 or 202, whose body is a {@link SyncReply}. */
  public Reply sendSync(SyncRequest body) {
    return transport.execute(createSyncRequest(body));
  }

  /**
   * Syncs in the compact representation, for a caller that can resend fewer actions if the link
   * fails. What {@link CompactCodec#canEncode} refuses is sent as JSON, and gets an empty bundle.
   */
  public DecodedReply sendCompactSync(SyncRequest body, HeldContent held) {
    boolean isCompact = CompactCodec.canEncode(body);
    Request request =
        isCompact ? createCompactSyncRequest(body, held.computeDigests()) : createSyncRequest(body);
    Reply reply = transport.execute(request.withSplittable(body.actions().size() > 1));
    return isCompact
        ? DecodedReply.decode(reply.status(), reply.decodeBody(), held)
        : new DecodedReply(
            reply.status() == 200,
            reply.parseBody(SyncReply.class),
            Wire.PackageBundle.getDefaultInstance());
  }

  /** Keeps up to 500 {@code notices} from the clinician's later syncs on any device. */
  public void markNoticesRead(List<SyncReply.Notice> notices) {
    record NoticeKey(String deviceId, long sequence, Instant systemTime) {}
    List<NoticeKey> keys =
        notices.stream()
            .map(notice ->
                new NoticeKey(
                    Objects.requireNonNullElse(notice.deviceId(), deviceId),
                    notice.sequence(),
                    notice.systemTime()))
            .toList();
    postJson("read-notices", Map.of("notices", keys));
  }

  /**
   * Has the next sync carry the person whom {@code cited} was downloaded for, as an audited access
   * if they have no visit. {@code visitId} is null, or one of an earlier reply's {@code visits}.
   */
  public AccessReply requestAccess(
      SyncRequest.Held cited, @Nullable String visitId, String reason) {
    record Body(String memberId, String packageId, @Nullable String visitId, String reason) {}
    return postJson("access", new Body(cited.memberId(), cited.packageId(), visitId, reason))
        .parseBody(AccessReply.class);
  }

  public DeviceKeys fetchDeviceKeys() {
    return Json.MAPPER.convertValue(
        postJson("storage-key", Map.of()).parseBody(ObjectNode.class).put("deviceId", deviceId),
        DeviceKeys.class);
  }

  /**
   * Uploads another device's sealed actions. {@code body} is a RelayRequest of the OpenAPI file.
   */
  public SyncReply sendRelay(Object body) {
    return sendRelay(body, false);
  }

  /** If {@code isSplittable}, the caller can resend fewer actions when the link fails. */
  public SyncReply sendRelay(Object body, boolean isSplittable) {
    return transport
        .execute(createJsonRequest("relay", body).withSplittable(isSplittable))
        .parseBody(SyncReply.class);
  }

  private Reply postJson(String operation, Object body) {
    return transport.execute(createJsonRequest(operation, body));
  }

  private Request createJsonRequest(String operation, Object body) {
    return Request.of(
        "POST", Request.formatPath("/v1/devices/%s/%s", deviceId, operation), token, body);
  }

  /**
   * Waits until the device has urgent news after the system time {@code after}, and returns false
   * after {@code timeout}. A failed poll is repeated after a random delay, so that devices that
   * lost their connections together return apart. The first of consecutive 401 replies is news,
   * because the token has ended between two polls.
   */
  public boolean awaitNews(Instant after, Duration timeout) throws InterruptedException {
    return awaitNews(after, timeout, maxNanos -> ThreadLocalRandom.current().nextLong(maxNanos));
  }

  /** {@code drawDelay} gets the bound of a retry's delay, in nanoseconds. */
  boolean awaitNews(Instant after, Duration timeout, LongUnaryOperator drawDelay)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
    int retryIndex = 0;
    for (int failureCount = 0; deadlineNanos - System.nanoTime() > 0; ) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      long waitSeconds =
          Math.min(
              TimeUnit.NANOSECONDS.toSeconds(remainingNanos) + 1,
              ThreadLocalRandom.current().nextLong(MAX_POLL_SECONDS - 10, MAX_POLL_SECONDS));
      Request poll =
          Request.of(
                  "POST",
                  Request.formatPath("/v1/devices/%s/news", deviceId),
                  token,
                  Map.of("after", after, "waitSeconds", waitSeconds))
              .withAffinityKey(deviceId);
      Reply reply;
      try {
        reply =
            transport
                .sendLongPoll(poll, Duration.ofSeconds(waitSeconds), failureCount)
                .get(remainingNanos / 1_000_000 + POLL_OVERRUN_MILLIS, TimeUnit.MILLISECONDS)
                .reply();
      } catch (TimeoutException _) {
        return false;
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
      }
      if (reply != null
          && !wasPollUnauthenticated.getAndSet(reply.status() == 401)
          && reply.status() == 401) {
        return true;
      }
      if (reply == null || reply.status() != 200) {
        failureCount++;
        TimeUnit.NANOSECONDS.sleep(
            Math.min(
                deadlineNanos - System.nanoTime(),
                (reply == null ? 0 : reply.retryAfter().toNanos())
                    + drawDelay.applyAsLong(computeMaxDelay(retryIndex++).toNanos())));
      } else if (reply.parseBody(JsonNode.class).path("news").asBoolean()) {
        return true;
      } else {
        retryIndex = 0;
      }
    }
    return false;
  }

  /** {@code retryIndex} counts the earlier polls that failed in a row. */
  static Duration computeMaxDelay(int retryIndex) {
    return Collections.min(
        List.of(
            FIRST_RECONNECT_DELAY.multipliedBy(1L << Math.min(retryIndex, 16)),
            MAX_RECONNECT_DELAY));
  }

  public KeySet fetchKeys() {
    return KeySet.readJwkSet(
        transport.execute(Request.get("/.well-known/jwks.json", null)).parseBody(JsonNode.class));
  }
}
