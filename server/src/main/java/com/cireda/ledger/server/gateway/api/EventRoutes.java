package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.model.Subscription;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.format.EventJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.outbound.EventFeed;
import com.cireda.ledger.service.outbound.FeedCursor;
import com.cireda.ledger.service.outbound.Subscriptions;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.view.FeedEvent;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** The event feed, and the subscriptions that push it. */
public final class EventRoutes {
  private static final int SECRET_BYTES = 32;
  private static final Set<String> LOOPBACK_HOSTS = Set.of("localhost", "127.0.0.1", "[::1]");

  private final Cluster cluster;

  public EventRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public List<Route> getRoutes() {
    String subscription = "/v1/subscriptions/{subscriptionId}";
    return List.of(
        Route.get("/v1/events", Access.ANY_USER, this::listEvents),
        Route.get("/v1/subscriptions", Access.ADMIN, this::listSubscriptions),
        Route.of(HttpMethod.PUT, subscription, Access.ADMIN, this::putSubscription),
        Route.of(HttpMethod.DELETE, subscription, Access.ADMIN, this::deleteSubscription));
  }

  private Reply listEvents(Request request) {
    var query =
        new EventFeed.Query(
            request
                .findQuery("after", Function.identity())
                .filter(text -> !text.isEmpty())
                .map(FeedCursor::parse)
                .orElse(FeedCursor.ofTime(Queries.findSystemTime(request, "since").orElse(0))),
            request
                .findQuery("types", text -> EventJson.parseTypes(List.of(text.split(",", -1))))
                .orElse(EventJson.parseTypes(List.of())),
            Queries.getMemberFilter(request),
            Queries.getFilter(request, "sourceId"),
            Queries.getPage(request).limit());
    EventFeed.EventPage page =
        new EventFeed(cluster).listEvents(request.getCaller(), Queries.findAsOf(request), query);
    return Reply.ofJson(json -> {
      json.putSystemTime("asOf", page.asOf());
      json.putObjects(
          "events",
          page.items(),
          (_, item) -> {
            EventJson.writeEvent(json, item, query.sourceId());
            json.offerOutput();
          });
      json.put("cursor", page.cursor().format());
      if (page.hasMore()) {
        json.put(
            "next",
            request.formatUri(
                new TreeMap<>(
                    Map.of(
                        "asOf",
                        Times.formatSystemTime(page.asOf()),
                        "after",
                        page.cursor().format()))));
      }
    });
  }

  private Reply listSubscriptions(Request request) {
    List<Subscriptions.Status> subscriptions =
        new Subscriptions(cluster, null).listSubscriptions(request.getCaller()).value();
    return Reply.ofJson(
        json -> json.putObjects("subscriptions", subscriptions, EventRoutes::writeSubscription));
  }

  private Reply putSubscription(Request request) {
    String subscriptionId = request.getPathIdentifier("subscriptionId");
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    var requested =
        Subscription.newBuilder()
            .setSubscriptionId(subscriptionId)
            .setSecret(ByteString.copyFrom(secret));
    boolean replacesSecret =
        request.decodeBody(body -> {
          requested
              .setUrl(body.get("url", EventRoutes::checkUrl))
              .setSourceId(body.find("sourceId", Texts::checkIdentifier).orElse(""))
              .setSkippedEventId(body.find("skipEventId", Texts::checkLabel).orElse(""))
              .addAllTypes(
                  body.findStrings("types", FeedEvent.Type.values().length).orElse(List.of()))
              .setCursor(
                  body.find(
                          "since",
                          text -> FeedCursor.ofTime(Queries.parseSystemTime(text)).format())
                      .orElse(""));
          return body.getFlag("rotateSecret");
        });
    try {
      var _ = EventJson.parseTypes(requested.getTypesList());
    } catch (InvalidValueException e) {
      throw Problem.INVALID_REQUEST
          .toException("Each of types " + e.getRequirement())
          .withProperty("field", "types");
    }
    var subscriptions = new Subscriptions(cluster, request.computeRequestId());
    long systemTime =
        subscriptions.putSubscription(request.getCaller(), requested.build(), replacesSecret);
    Subscriptions.Status saved =
        subscriptions.listSubscriptions(request.getCaller()).value().stream()
            .filter(item -> item.subscription().getSubscriptionId().equals(subscriptionId))
            .findFirst()
            .orElseThrow(
                () -> Problem.NOT_FOUND.toException("The subscription was deleted meanwhile"));
    return Replies.ofCommit(
        systemTime,
        json -> {
          writeSubscription(json, saved);
          json.put(
              "secret",
              "whsec_"
                  + Base64.getEncoder()
                      .encodeToString(saved.subscription().getSecret().toByteArray()));
        });
  }

  private Reply deleteSubscription(Request request) {
    return Replies.ofCommit(
        new Subscriptions(cluster, request.computeRequestId())
            .deleteSubscription(request.getCaller(), request.getPathIdentifier("subscriptionId")));
  }

  private static void writeSubscription(JsonWriter json, Subscriptions.Status status)
      throws IOException {
    Subscription subscription = status.subscription();
    json.put("subscriptionId", subscription.getSubscriptionId());
    json.put("url", subscription.getUrl());
    json.putStrings("types", subscription.getTypesList());
    json.putIfNotEmpty("sourceId", subscription.getSourceId());
    json.put("cursor", subscription.getCursor());
    if (subscription.getRefusedStatus() != 0) {
      json.put("refusedEventId", subscription.getRefusedEventId());
      json.put("refusedStatus", subscription.getRefusedStatus());
    }
    if (status.pausedAt() != 0) {
      json.putSystemTime("pausedAt", status.pausedAt());
    }
  }

  private static String checkUrl(String text) {
    try {
      var url = new URI(Texts.checkLabel(text));
      if (url.getHost() != null
          && url.getUserInfo() == null
          && url.getPort() <= 0xffff
          && ("https".equals(url.getScheme())
              || ("http".equals(url.getScheme()) && LOOPBACK_HOSTS.contains(url.getHost())))) {
        return text;
      }
    } catch (URISyntaxException _) {
      // Reported below.
    }
    throw new InvalidValueException(
        "must be an https URL without credentials, or an http URL on loopback");
  }
}
