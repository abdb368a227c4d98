package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Route;
import java.util.List;

/** Lets a connector find its local state for this cluster, whichever URL and token it uses. */
public final class FingerprintRoutes {
  private final String fingerprint;

  public FingerprintRoutes(HistoryId history) {
    fingerprint = Keys.computeDigest(history.getOriginal().value());
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.get(
            "/v1/fingerprint",
            Access.of(Role.ADMIN, Role.SOURCE),
            _ -> Reply.ofJson(json -> json.put("fingerprint", fingerprint))));
  }
}
