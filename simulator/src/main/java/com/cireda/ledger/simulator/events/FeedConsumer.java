package com.cireda.ledger.simulator.events;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.scenario.Event;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the event feed from changing nodes, and reads some pages twice, as after a crash. With
 * {@code replays}, it finally compares the events' result with the ledger's worklist.
 */
final class FeedConsumer implements EventRunner {
  private static final double REREAD_SHARE = 0.1;
  private static final double POLL_SECONDS = 0.1;
  private static final Map<String, String> DISPOSITIONS =
      Map.of("accept", "accepted", "dismiss", "dismissed", "defer", "deferred");

  private record Decision(@Nullable String kind, @Nullable String deferUntil) {}

  /** The fields that are checked. A tree of all fields takes longer to build than the page. */
  private record FeedEvent(
      String eventId,
      String type,
      String systemTime,
      @Nullable String recommendationId,
      int version,
      @Nullable String deviceId,
      long sequence,
      @Nullable String reviewId,
      @Nullable Decision decision,
      @Nullable Decision action) {}

  private record Page(List<FeedEvent> events, String cursor, @Nullable String next) {}

  private record Standing(int version, @Nullable Decision decision) {
    String format(Instant asOf) {
      String disposition =
          decision == null
              ? "open"
              : DISPOSITIONS.getOrDefault(String.valueOf(decision.kind()), "open");
      boolean hasEnded =
          disposition.equals("deferred")
              && decision != null
              && decision.deferUntil() != null
              && !Instant.parse(decision.deferUntil()).isAfter(asOf);
      return version + " " + (hasEnded ? "open" : disposition);
    }
  }

  private final String name;
  private final Event.EventConsumer settings;
  private final EventContext context;
  private final String token;
  private final RandomGenerator random;
  private final Map<String, Standing> standingById = new HashMap<>();
  private final Map<String, Long> lastSequences = new HashMap<>();
  private String position = "";
  private String lastSystemTime = "";

  FeedConsumer(String name, Event.EventConsumer settings, EventContext context) throws IOException {
    this.name = name;
    this.settings = settings;
    this.context = context;
    token = context.plan().readClusterFile().adminToken();
    random = context.plan().createRandom(name, 0);
  }

  @Override
  public void runEvent(Phase phase, Meter meter) throws IOException, InterruptedException {
    try (Transport transport = context.openUnrecordedTransport()) {
      var admin = new AdminClient(transport, token);
      if (!settings.replays()) {
        position = "&since=" + Watermarks.readClusterTime(admin);
        lastSequences.clear();
      }
      while (meter.getElapsedSeconds() < phase.seconds()) {
        if (!consumePage(transport, "", meter)) {
          meter.sleepFor(POLL_SECONDS);
        }
      }
      if (settings.replays()) {
        Instant asOf = Watermarks.readClusterTime(admin);
        for (boolean hasMore = true; hasMore; ) {
          hasMore = consumePage(transport, "&asOf=" + asOf, meter);
        }
        compareWorklist(admin, asOf, meter);
      }
    }
  }

  /** Returns whether more events are waiting. */
  private boolean consumePage(Transport transport, String query, Meter meter) {
    Request request = Request.get("/v1/events?limit=5000" + position + query, token);
    Supplier<byte[]> reader =
        () ->
            transport
                .execute(request.withAffinityKey(Long.toString(random.nextLong())))
                .decodeBody();
    byte[] lost = random.nextDouble() < REREAD_SHARE ? reader.get() : null;
    long startNanos = System.nanoTime();
    byte[] body = reader.get();
    Page page = Json.decode(body, Page.class);
    meter.addSample("events." + name + ".pages", startNanos, System.nanoTime());
    List<FeedEvent> events = page.events();
    if (lost != null && !getEventText(body).startsWith(getEventText(lost))) {
      meter.addFailure("Two reads of " + request + " gave different events");
    }
    if (!settings.replays() && !events.isEmpty()) {
      // From the commit of the page's oldest event, which needs the cluster's clock to be this one.
      Duration delay =
          Duration.between(Instant.parse(events.getFirst().systemTime()), Instant.now());
      long endNanos = System.nanoTime();
      meter.addSample("events." + name + ".delays", endNanos - delay.toNanos(), endNanos);
    }
    events.forEach(event -> applyEvent(event, meter));
    meter.addCount("events." + name + ".eventCount", events.size());
    position = "&after=" + page.cursor();
    return page.next() != null;
  }

  /** Returns the elements of a page's {@code events}, which is its only array at the top level. */
  private static String getEventText(byte[] page) {
    var text = new String(page, StandardCharsets.ISO_8859_1);
    return text.substring(text.indexOf('['), text.lastIndexOf(']'));
  }

  private void applyEvent(FeedEvent event, Meter meter) {
    String systemTime = event.systemTime();
    boolean isOrdered = systemTime.compareTo(lastSystemTime) >= 0;
    lastSystemTime = systemTime;
    if (event.action() != null && event.reviewId() == null) {
      long sequence = event.sequence();
      Long previous = lastSequences.put(Objects.requireNonNull(event.deviceId()), sequence);
      isOrdered &=
          previous == null ? sequence == 1 || !settings.replays() : sequence == previous + 1;
    }
    if (!isOrdered) {
      meter.addFailure("The feed has a gap, a repeat or a wrong order before " + event);
    }
    String id = Objects.requireNonNullElse(event.recommendationId(), "");
    int version = event.version();
    switch (settings.replays() ? event.type() : "") {
      case "recommendation.issued" -> standingById.put(id, new Standing(version, event.decision()));
      case "recommendation.withdrawn" -> standingById.remove(id);
      case "action.applied" ->
          standingById.computeIfPresent(
              id,
              (_, standing) ->
                  standing.version() == version ? new Standing(version, event.action()) : standing);
      default -> {}
    }
  }

  private void compareWorklist(AdminClient admin, Instant asOf, Meter meter) {
    var unmatched = new HashMap<>(standingById);
    for (JsonNode item :
        admin.getAllPages("/v1/recommendations?limit=500&asOf=" + asOf, "recommendations")) {
      Standing replayed = unmatched.remove(item.get("recommendationId").asText());
      if (replayed == null
          || !replayed
              .format(asOf)
              .equals(item.get("version") + " " + item.get("disposition").asText())) {
        meter.addFailure("The feed's replay gives " + replayed + " for " + item);
      }
    }
    unmatched
        .keySet()
        .forEach(id ->
            meter.addFailure("The worklist lacks " + id + ", which stands in the feed's replay"));
    meter.addCount("events." + name + ".comparedCount", standingById.size());
  }
}
