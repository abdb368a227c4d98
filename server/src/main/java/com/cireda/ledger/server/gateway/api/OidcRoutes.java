package com.cireda.ledger.server.gateway.api;

import static com.cireda.ledger.service.access.ProviderGrants.ID_PREFIX;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.oidc.ClinicianChecker;
import com.cireda.ledger.server.gateway.oidc.IdentityProvider;
import com.cireda.ledger.server.gateway.oidc.IdentityProvider.Identity;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.Principal;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges a sign-in at the identity provider for a token of this cluster
 * (journal/single-sign-on.md).
 */
public final class OidcRoutes {
  private static final int MAX_BODY_BYTES = 32 << 10;

  /** Bounds how long a disabled user keeps a console session. */
  private static final Duration MAX_SESSION_LIFETIME = Duration.ofMinutes(15);

  /** The provider's cookie on a lost tablet must not be enough to replace its passphrase. */
  private static final Duration MAX_TABLET_AUTHENTICATION_AGE = Duration.ofMinutes(5);

  private final Ledger ledger;
  private final Tokens tokens;
  private final InstantSource clock;
  private final @Nullable ClinicianChecker clinicians;

  /** {@code clinicians} is null without an identity provider. */
  public OidcRoutes(
      Ledger ledger, Tokens tokens, @Nullable ClinicianChecker clinicians, InstantSource clock) {
    this.clock = clock;
    this.ledger = ledger;
    this.tokens = tokens;
    this.clinicians = clinicians;
  }

  public List<Route> getRoutes() {
    Stream<Route> publicRoutes =
        Stream.of(
                Route.get("/v1/oidc", Access.PUBLIC, _ -> describeProvider()),
                Route.post("/v1/oidc/sessions", Access.PUBLIC, this::signIn),
                Route.post("/v1/oidc/refreshes", Access.PUBLIC, this::refreshSession))
            .map(route -> route.withMaxBodyBytes(MAX_BODY_BYTES));
    return Stream.concat(
            publicRoutes,
            Stream.of(Route.post("/v1/oidc/releases", Access.ADMIN, this::releaseAccount)))
        .map(route -> route.withPriority(Priority.INTERACTIVE))
        .toList();
  }

  private IdentityProvider getProvider() {
    if (clinicians == null) {
      throw Problem.NOT_FOUND.toException("This node has no oidcFile");
    }
    return clinicians.getProvider();
  }

  private Reply describeProvider() {
    if (clinicians == null) {
      return Reply.ofJson(_ -> {});
    }
    String consoleUrl = getProvider().getAuthorizationUrl(/* isForTablet= */ false);
    String tabletUrl = getProvider().getAuthorizationUrl(/* isForTablet= */ true);
    String logoutUrl = getProvider().findLogoutUrl().orElse("");
    return Reply.ofJson(json -> {
      json.put("authorizationUrl", consoleUrl);
      json.put("tabletAuthorizationUrl", tabletUrl);
      json.putIfNotEmpty("logoutUrl", logoutUrl);
    });
  }

  private Reply signIn(Request request) {
    record Body(String kind, String deviceId, Supplier<Identity> authenticator) {}
    Body body =
        request.decodeBody(fields ->
            new Body(
                fields.get("kind", text -> Texts.checkChoice(text, "user", "device")),
                fields.find("deviceId", Texts::checkIdentifier).orElse(""),
                decodeProof(fields)));
    Identity identity = body.authenticator().get();
    Principal principal =
        body.kind().equals("device")
            ? registerDevice(identity, body.deviceId())
            : registerUser(identity);
    // A concurrent revocation or release has either seen the token, or is seen here.
    ledger.getAccounts().bindAccount(identity.person(), principal.kind());
    var _ = ledger.getSignIn().recordProviderSignIn(principal, identity.person().subject());
    return createReply(principal, identity);
  }

  private Reply releaseAccount(Request request) {
    record Body(String username, boolean isSamePerson) {}
    Body body =
        request.decodeBody(
            fields -> new Body(fields.getIdentifier("username"), fields.getFlag("isSamePerson")));
    return Replies.ofCommit(
        ledger
            .getAccounts()
            .releaseAccount(
                request.getCaller(),
                body.username(),
                body.isSamePerson(),
                request.computeRequestId()));
  }

  private Supplier<Identity> decodeProof(JsonFields fields) {
    if (fields.hasField("idToken")) {
      String idToken = fields.get("idToken", Texts::checkReason);
      return () -> getProvider().verifyIdToken(idToken);
    }
    String code = fields.get("code", Texts::checkReason);
    String redirectUri = fields.get("redirectUri", Texts::checkLabel);
    String codeVerifier = fields.get("codeVerifier", Texts::checkLabel);
    String nonce = fields.get("nonce", Texts::checkLabel);
    return () -> getProvider().redeemCode(code, redirectUri, codeVerifier, nonce);
  }

  /** Needs the session's token too, so that a sign-out or revocation ends its refresh token. */
  private Reply refreshSession(Request request) {
    record Body(String token, String refreshToken) {}
    Body body =
        request.decodeBody(fields ->
            new Body(
                fields.get("token", Texts::checkLabel),
                fields.get("refreshToken", Texts::checkReason)));
    Principal user = tokens.verifyToken("Bearer " + body.token());
    ledger.getAccess().confirmPrincipal(user);
    Identity identity = getProvider().redeemRefreshToken(body.refreshToken());
    if (!user.id().equals(ID_PREFIX + identity.person().username())
        || ledger.getAccess().authenticatePrincipal(user).getRole() != getConsoleRole(identity)) {
      throw Problem.UNAUTHENTICATED.toException(
          "The session's user or role has changed; sign in again");
    }
    ledger.getAccounts().bindAccount(identity.person(), Credential.Kind.USER);
    return createReply(user, identity);
  }

  private static Credential.Role getConsoleRole(Identity identity) {
    return identity.roles().stream()
        .filter(role -> !role.equals(IdentityProvider.CLINICIAN_ROLE))
        .map(role -> Credential.Role.valueOf(role.toUpperCase(Locale.ROOT)))
        .findFirst()
        .orElseThrow(() ->
            Problem.FORBIDDEN.toException(
                identity.person().username() + " is in no group that may use the console"));
  }

  private Principal registerUser(Identity identity) {
    String userId = checkId(ID_PREFIX + identity.person().username());
    Credential.Role role = getConsoleRole(identity);
    ledger.getAccounts().bindAccount(identity.person(), Credential.Kind.USER);
    // Each registration adds a version to the user's history.
    return ledger
        .getAccess()
        .findCredential(Credential.Kind.USER, userId)
        .filter(user -> !user.getRevoked() && user.getExpiresAt() == 0 && user.getRole() == role)
        .map(Principal::of)
        .orElseGet(() -> ledger.getAccess().putProviderUser(userId, role).principal());
  }

  /**
   * Keeps {@code previousId} if it is the clinician's, or a generated id that a restore has lost.
   */
  private Principal registerDevice(Identity identity, String previousId) {
    if (!identity.roles().contains(IdentityProvider.CLINICIAN_ROLE)) {
      throw Problem.FORBIDDEN.toException(
          identity.person().username() + " is in no group of clinicians");
    }
    if (identity.authenticatedAt().plus(MAX_TABLET_AUTHENTICATION_AGE).isBefore(clock.instant())) {
      throw Problem.UNAUTHENTICATED.toException(
          "The ID token's auth_time is missing, or over 5 minutes ago");
    }
    String clinicianId = checkId(identity.person().username());
    ledger.getAccounts().bindAccount(identity.person(), Credential.Kind.DEVICE);
    boolean keepsId =
        ledger
            .getAccess()
            .findCredential(Credential.Kind.DEVICE, previousId)
            .map(device -> !device.getRevoked() && device.getClinicianId().equals(clinicianId))
            .orElse(previousId.startsWith(ID_PREFIX));
    String deviceId =
        keepsId
            ? previousId
            : ID_PREFIX + Long.toHexString(UUID.randomUUID().getMostSignificantBits());
    Principal device = ledger.getAccess().putProviderDevice(deviceId, clinicianId).principal();
    Objects.requireNonNull(clinicians).watchDevice(device, identity.refreshToken());
    return device;
  }

  private static String checkId(String id) {
    try {
      return Texts.checkIdentifier(id);
    } catch (InvalidValueException e) {
      throw Problem.FORBIDDEN.toException("The user name " + e.getMessage());
    }
  }

  private Reply createReply(Principal principal, Identity identity) {
    Instant now = clock.instant();
    Instant expiresAt =
        Collections.min(List.of(identity.expiresAt(), now.plus(MAX_SESSION_LIFETIME)));
    if (!expiresAt.isAfter(now)) {
      throw Problem.UNAUTHENTICATED.toException("The ID token has expired");
    }
    return Reply.ofJson(json -> {
      json.put("id", principal.id());
      if (principal.kind() == Credential.Kind.DEVICE) {
        json.put("token", tokens.issueToken(principal));
      } else {
        json.put("token", tokens.issueSessionToken(principal, expiresAt));
        json.put("expiresInSeconds", Duration.between(now, expiresAt).toSeconds());
        json.putIfNotEmpty("refreshToken", Objects.requireNonNullElse(identity.refreshToken(), ""));
      }
    });
  }
}
