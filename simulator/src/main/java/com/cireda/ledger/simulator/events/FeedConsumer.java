package com.cireda.ledger.simulator.events;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.scenario.Event;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Reads the event feed from changing nodes, and reads some pages twice, as after a crash. With
 * {@code replays}, it finally compares the events' result with the ledger's worklist.
 */
final class FeedConsumer implements EventRunner {
  private static final double REREAD_SHARE = 0.1;
  private static final double POLL_SECONDS = 0.1;
  private static final Map<String, String> DISPOSITIONS =
      Map.of("accept", "accepted", "dismiss", "dismissed", "defer", "deferred");

  /** {@code decision} is missing while there is none. */
  private record Standing(int version, JsonNode decision) {
    String format(Instant asOf) {
      String disposition = DISPOSITIONS.getOrDefault(decision.path("kind").asText(), "open");
      boolean hasEnded =
          disposition.equals("deferred")
              && decision.has("deferUntil")
              && !Instant.parse(decision.get("deferUntil").asText()).isAfter(asOf);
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
    Supplier<JsonNode> reader =
        () ->
            transport
                .execute(request.withAffinityKey(Long.toString(random.nextLong())))
                .parseBody(JsonNode.class);
    JsonNode lost =
        random.nextDouble() < REREAD_SHARE ? reader.get().get("events") : MissingNode.getInstance();
    long startNanos = System.nanoTime();
    JsonNode page = reader.get();
    meter.addSample("events." + name + ".pages", startNanos, System.nanoTime());
    JsonNode events = page.get("events");
    if (!events.valueStream().limit(lost.size()).toList().equals(lost.valueStream().toList())) {
      meter.addFailure("Two reads of " + request + " gave different events");
    }
    if (!settings.replays() && !events.isEmpty()) {
      // From the commit of the page's oldest event, which needs the cluster's clock to be this one.
      Duration delay =
          Duration.between(Instant.parse(events.get(0).get("systemTime").asText()), Instant.now());
      long endNanos = System.nanoTime();
      meter.addSample("events." + name + ".delays", endNanos - delay.toNanos(), endNanos);
    }
    events.forEach(event -> applyEvent(event, meter));
    meter.addCount("events." + name + ".eventCount", events.size());
    position = "&after=" + page.get("cursor").asText();
    return page.has("next");
  }

  private void applyEvent(JsonNode event, Meter meter) {
    String type = event.get("type").asText();
    String systemTime = event.get("systemTime").asText();
    boolean isOrdered = systemTime.compareTo(lastSystemTime) >= 0;
    lastSystemTime = systemTime;
    if (event.has("action") && !event.has("reviewId")) {
      long sequence = event.get("sequence").asLong();
      Long previous = lastSequences.put(event.get("deviceId").asText(), sequence);
      isOrdered &=
          previous == null ? sequence == 1 || !settings.replays() : sequence == previous + 1;
    }
    if (!isOrdered) {
      meter.addFailure("The feed has a gap, a repeat or a wrong order before " + event);
    }
    String id = event.path("recommendationId").asText();
    int version = event.path("version").asInt();
    switch (settings.replays() ? type : "") {
      case "recommendation.issued" ->
          standingById.put(id, new Standing(version, event.path("decision")));
      case "recommendation.withdrawn" -> standingById.remove(id);
      case "action.applied" ->
          standingById.computeIfPresent(
              id,
              (_, standing) ->
                  standing.version() == version
                      ? new Standing(version, event.get("action"))
                      : standing);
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
