package com.cireda.ledger.server.gateway.outbound;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.model.Subscription;
import com.cireda.ledger.server.gateway.format.EventJson;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.service.outbound.EventFeed;
import com.cireda.ledger.service.outbound.FeedCursor;
import com.cireda.ledger.service.outbound.Subscriptions;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.FeedEvent;
import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers one subscription's events in order, each at least once, as Standard Webhooks. A failed
 * event is retried without limit, and only an administrator can skip one.
 */
final class WebhookSender {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookSender.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(30);

  /** How long deliveries continue before the cursor is saved and the subscription is read again. */
  private static final Duration BATCH_DURATION = Duration.ofSeconds(1);

  private static final int PAGE_SIZE = 200;
  private static final String RESTORE_TYPE = "ledger.restored";

  /** A batch ends with the event that reaches this size. */
  private static final int MAX_BATCH_BYTES = WebhookBudget.MAX_SMALL_BATCH_BYTES / 2;

  @SuppressWarnings("ArrayRecordComponent")
  private record Message(String eventId, long systemTime, FeedCursor cursor, byte[] body) {}

  /** Rendered events, which take a fraction of the heap of parsed ones. */
  private record Batch(
      List<Message> messages, List<String> memberIds, FeedCursor cursor, boolean hasMore) {
    long countBytes() {
      return messages.stream().mapToLong(message -> message.body().length).sum();
    }
  }

  private static final class RefusalException extends IOException {
    private static final long serialVersionUID = 1;

    final String eventId;
    final int status;

    RefusalException(String eventId, int status) {
      super("the receiver answered event " + eventId + " with status " + status);
      this.eventId = eventId;
      this.status = status;
    }
  }

  private final HttpClient client;
  private final WebhookBudget budget;
  private final EventFeed feed;
  private final Subscriptions subscriptions;
  private final String subscriptionId;
  private final BooleanSupplier isLeader;
  private final InstantSource clock;

  /** The system time of the oldest event that the receiver has not accepted, or zero. */
  private volatile long pendingSince;

  private String lastAuditedEventId = "";

  /** As this sender last left it. Any other value comes from a request, which may replay events. */
  private Subscription auditedSubscription = Subscription.getDefaultInstance();

  /** An interrupt alone does not suffice, because another exception can replace its own. */
  private volatile boolean isStopped;

  WebhookSender(
      HttpClient client,
      WebhookBudget budget,
      Cluster cluster,
      String subscriptionId,
      BooleanSupplier isLeader,
      InstantSource clock) {
    this.clock = clock;
    this.client = client;
    this.budget = budget;
    this.isLeader = isLeader;
    feed = new EventFeed(cluster);
    subscriptions = new Subscriptions(cluster, null);
    this.subscriptionId = subscriptionId;
  }

  double measureLagSeconds(long systemTime) {
    long since = pendingSince;
    return since == 0 ? 0 : (systemTime - since) / 1e6;
  }

  void stopDelivery() {
    isStopped = true;
  }

  void deliverUntilStopped() throws InterruptedException {
    for (Duration delay = Duration.ZERO; !isStopped; Thread.sleep(delay)) {
      try {
        delay =
            deliverBatch(delay.compareTo(POLL_INTERVAL) > 0 ? 1 : PAGE_SIZE)
                ? Duration.ZERO
                : POLL_INTERVAL;
      } catch (IOException | RuntimeException e) {
        delay =
            Comparators.min(Comparators.max(delay, POLL_INTERVAL).multipliedBy(2), MAX_RETRY_DELAY);
        LOG.warn("Subscription {} will be retried in {}: {}", subscriptionId, delay, e.toString());
      }
    }
  }

  /** Returns whether further events may be waiting. */
  private boolean deliverBatch(int limit) throws IOException, InterruptedException {
    Subscriptions.Status status =
        subscriptions.listLocalSubscriptions().stream()
            .filter(item -> item.subscription().getSubscriptionId().equals(subscriptionId))
            .findFirst()
            .orElse(null);
    if (status == null) {
      return false;
    }
    if (status.pausedAt() != 0) {
      pendingSince = status.pausedAt();
      return false;
    }
    Subscription subscription = status.subscription();
    if (subscription.getLostAfter() != 0) {
      pendingSince = subscription.getConfirmedAt();
      try {
        announceRestore(subscription);
      } catch (RefusalException e) {
        subscriptions.recordRefusal(
            subscription, FeedCursor.parse(subscription.getCursor()), e.eventId, e.status);
        throw e;
      }
      subscriptions.completeAnnouncement(subscription);
      return true;
    }
    try (var lease = budget.leaseBatch(() -> loadBatch(subscription, limit), Batch::countBytes)) {
      return sendBatch(subscription, lease.batch());
    }
  }

  private Batch loadBatch(Subscription subscription, int limit) throws IOException {
    EventFeed.EventPage page =
        feed.readLocalPage(
            new EventFeed.Query(
                FeedCursor.parse(subscription.getCursor()),
                EventJson.parseTypes(subscription.getTypesList()),
                subscription.getSourceId(),
                limit));
    var messages = new ArrayList<Message>();
    var memberIds = new ArrayList<String>();
    long byteCount = 0;
    for (EventFeed.Item item : page.items()) {
      if (byteCount >= MAX_BATCH_BYTES) {
        return new Batch(messages, memberIds, messages.getLast().cursor(), /* hasMore= */ true);
      }
      FeedEvent event = item.event();
      byte[] body =
          renderBody(
              event.type().formatName(),
              event.systemTime(),
              json -> EventJson.writeEvent(json, item, subscription.getSourceId()));
      messages.add(new Message(event.eventId(), event.systemTime(), item.cursor(), body));
      memberIds.addAll(event.listMemberIds());
      byteCount += body.length;
    }
    return new Batch(messages, memberIds, page.cursor(), page.hasMore());
  }

  private boolean sendBatch(Subscription subscription, Batch batch)
      throws IOException, InterruptedException {
    FeedCursor cursor = FeedCursor.parse(subscription.getCursor());
    if (!batch.messages().isEmpty()
        && !(removeRefusal(subscription).build().equals(auditedSubscription)
            && batch.messages().getLast().eventId().equals(lastAuditedEventId))) {
      feed.auditEvents(Principal.ROOT, "deliverEvents:" + subscriptionId, batch.memberIds());
      lastAuditedEventId = batch.messages().getLast().eventId();
    }
    long deadlineNanos = System.nanoTime() + BATCH_DURATION.toNanos();
    if (!batch.messages().isEmpty() && !isLeader.getAsBoolean()) {
      return false;
    }
    RefusalException refusal = null;
    try {
      for (Message message : batch.messages()) {
        pendingSince = message.systemTime();
        if (isStopped || System.nanoTime() - deadlineNanos > 0) {
          return true;
        }
        if (!message.eventId().equals(subscription.getSkippedEventId())) {
          sendMessage(subscription, message.eventId(), message.body());
        }
        cursor = message.cursor();
      }
      pendingSince = batch.hasMore() ? pendingSince : 0;
      cursor = batch.cursor();
      return batch.hasMore();
    } catch (RefusalException e) {
      refusal = e;
      throw e;
    } finally {
      auditedSubscription = removeRefusal(subscription).setCursor(cursor.format()).build();
      if (refusal != null) {
        subscriptions.recordRefusal(subscription, cursor, refusal.eventId, refusal.status);
      } else if (!cursor.format().equals(subscription.getCursor())) {
        subscriptions.advanceCursor(subscription, cursor);
      }
    }
  }

  private static Subscription.Builder removeRefusal(Subscription subscription) {
    return subscription.toBuilder().clearRefusedEventId().clearRefusedStatus();
  }

  private void announceRestore(Subscription subscription) throws IOException, InterruptedException {
    String eventId = Subscriptions.formatAnnouncementId(subscription);
    sendMessage(
        subscription,
        eventId,
        renderBody(
            RESTORE_TYPE,
            subscription.getConfirmedAt(),
            json -> {
              json.put("eventId", eventId);
              json.put("type", RESTORE_TYPE);
              json.putSystemTime("systemTime", subscription.getConfirmedAt());
              json.putSystemTime("lostAfter", subscription.getLostAfter());
            }));
  }

  private static byte[] renderBody(String type, long systemTime, JsonWriter.Fields data)
      throws IOException {
    var output = new OutputBuffer(1024);
    JsonWriter.writeDocument(
        output,
        json -> {
          json.put("type", type);
          json.putSystemTime("timestamp", systemTime);
          json.putObject("data", data);
        });
    return output.toByteArray();
  }

  private void sendMessage(Subscription subscription, String eventId, byte[] body)
      throws IOException, InterruptedException {
    String timestamp = Long.toString(clock.instant().getEpochSecond());
    byte[] signature =
        Hashing.hmacSha256(subscription.getSecret().toByteArray())
            .newHasher()
            .putString(eventId + '.' + timestamp + '.', UTF_8)
            .putBytes(body)
            .hash()
            .asBytes();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(subscription.getUrl()))
            .header("Content-Type", "application/json")
            .header("webhook-id", eventId)
            .header("webhook-timestamp", timestamp)
            .header("webhook-signature", "v1," + Base64.getEncoder().encodeToString(signature))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    // A request's own timeout would not cover a body that never ends.
    Future<HttpResponse<Void>> response =
        client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    try {
      int status = response.get(REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS).statusCode();
      if (status / 100 != 2) {
        throw new RefusalException(eventId, status);
      }
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(e);
    } finally {
      response.cancel(true);
    }
  }
}
