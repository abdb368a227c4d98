package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.sync.NewsDispatcher;
import com.cireda.ledger.service.sync.TabletService;
import java.time.Duration;
import java.util.List;

/** The long poll that tells a connected device to sync. Its reply has no patient data. */
public final class NewsRoutes {
  /** Below the idle timeout of usual load balancers. */
  private static final long MAX_WAIT_SECONDS = 50;

  private final TabletService tablets;
  private final NewsDispatcher dispatcher;

  public NewsRoutes(TabletService tablets, NewsDispatcher dispatcher) {
    this.tablets = tablets;
    this.dispatcher = dispatcher;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.post("/v1/devices/{deviceId}/news", Access.of(Role.DEVICE), this::awaitNews));
  }

  private Reply awaitNews(Request request) {
    record Body(long afterTime, long waitSeconds) {}
    Body body =
        request.decodeBody(fields ->
            new Body(
                fields.get("after", Queries::parseSystemTime),
                fields.findLong("waitSeconds", 1, MAX_WAIT_SECONDS).orElse(MAX_WAIT_SECONDS)));
    // A replaced token would have news at every poll, so its device would sync without a pause.
    tablets.requireCurrentToken(request.getCaller());
    return Reply.ofDeferred(
        dispatcher
            .startPoll(
                request.getCaller(), body.afterTime(), Duration.ofSeconds(body.waitSeconds()))
            .thenApply(hasNews -> Reply.ofJson(json -> json.put("news", hasNews.booleanValue()))));
  }
}
