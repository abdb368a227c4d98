package com.cireda.ledger.server.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.access.SignInCode;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.Principal;
import com.google.common.hash.Hashing;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;

/** Sign-in codes, and what the bearer of a token may do with that token. */
public final class SessionRoutes {
  private static final EnumNames<Credential.Kind> KINDS =
      new EnumNames<>(EnumSet.of(Credential.Kind.USER, Credential.Kind.DEVICE));
  private static final int MAX_REDEMPTION_BYTES = 1 << 10;

  private final Ledger ledger;
  private final Tokens tokens;

  public SessionRoutes(Ledger ledger, Tokens tokens) {
    this.ledger = ledger;
    this.tokens = tokens;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.post("/v1/sign-in-codes", Access.ADMIN, this::issueCode),
        Route.post("/v1/sign-in-codes/redemptions", Access.PUBLIC, this::redeemCode)
            .withPriority(Priority.INTERACTIVE)
            .withMaxBodyBytes(MAX_REDEMPTION_BYTES),
        Route.post(
            "/v1/session/revocation",
            Access.of(Role.ADMIN, Role.AUDITOR, Role.STEWARD, Role.SCHEDULER, Role.DEVICE),
            this::revokeOwnToken));
  }

  /**
   * Returns the routes that, like the status, also serve adminToken while the node is not ready.
   */
  public List<Route> getLocalRoutes(Function<Principal, Credential> authenticator) {
    Route.Handler handler =
        request -> {
          Credential credential = authenticator.apply(request.getCaller());
          return Reply.ofJson(json -> {
            json.put("actor", request.getCaller().formatActor());
            json.put("role", EnumNames.format(credential.getRole()));
          });
        };
    return List.of(
        Route.get("/v1/session", Access.ANY_SESSION, handler).withPriority(Priority.STATUS));
  }

  private Reply issueCode(Request request) {
    record Body(Credential.Kind kind, String id) {}
    Body body =
        request.decodeBody(
            fields -> new Body(fields.get("kind", KINDS::parse), fields.getIdentifier("id")));
    SignInCode code =
        ledger
            .getSignIn()
            .issueCode(request.getCaller(), body.kind(), body.id(), request.computeRequestId());
    String application = body.kind() == Credential.Kind.USER ? "console" : "tablet";
    String text = tokens.formatSignInCode(code);
    return Replies.ofCommit(
        code.issuedAt(),
        json -> {
          json.put("code", text);
          json.put("link", "/" + application + "/#code=" + text);
          json.putSystemTime("expiresAt", code.getExpiryTime());
        });
  }

  private Reply redeemCode(Request request) {
    SignInCode code =
        tokens.verifySignInCode(request.decodeBody(body -> body.get("code", Texts::checkLabel)));
    String attemptKey =
        Objects.requireNonNullElseGet(
            request.findHeader("Idempotency-Key"), () -> UUID.randomUUID().toString());
    long systemTime =
        ledger
            .getSignIn()
            .redeemCode(code, Hashing.sha256().hashString(attemptKey, UTF_8).toString());
    return Replies.ofCommit(
        systemTime,
        json -> {
          json.put("kind", EnumNames.format(code.principal().kind()));
          json.put("id", code.principal().id());
          json.put("token", tokens.issueToken(code.principal()));
        });
  }

  private Reply revokeOwnToken(Request request) {
    Principal caller = request.decodeBody(_ -> request.getCaller());
    if (caller.equals(Principal.ROOT)) {
      throw Problem.FORBIDDEN.toException(
          "adminToken cannot be revoked; change it in each node's configuration");
    }
    return Replies.ofCommit(
        ledger.getAccess().revokeCredential(caller, caller.kind(), caller.id()));
  }
}
