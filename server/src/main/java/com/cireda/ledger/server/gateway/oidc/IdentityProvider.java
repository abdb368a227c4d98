package com.cireda.ledger.server.gateway.oidc;

import com.cireda.ledger.io.file.SecretFiles;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import com.cireda.ledger.service.access.ProviderAccounts.Person;
import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.AuthorizationRequest;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.OAuth2Error;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.LogoutRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Redeems grants at the provider and verifies its ID tokens. Nothing contacts it before a sign-in.
 */
public final class IdentityProvider {
  public static final String CLINICIAN_ROLE = "clinician";

  private static final Duration TIMEOUT = ProviderTransport.CONNECT_TIMEOUT;

  /** Nobody waits for a recheck, and a lost reply can lose the refresh token. */
  private static final Duration RECHECK_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);
  private static final int MAX_RETRY_SECONDS = 60;
  private static final int DEFAULT_RETRY_SECONDS = 5;
  private static final int MIN_KEY_FETCH_INTERVAL_MILLIS = 1000;

  /** The claims in which providers name the client that requested a token. */
  private static final List<String> CLIENT_CLAIMS = List.of("azp", "appid", "cid", "client_id");

  /** Access tokens and logout tokens have these. */
  private static final List<String> FOREIGN_CLAIMS = List.of("scp", "scope", "events");

  /**
   * A person whom the provider has authenticated.
   *
   * @param roles in order of precedence
   * @param authenticatedAt when the provider last asked for their credentials; the epoch if unknown
   */
  public record Identity(
      Person person,
      List<String> roles,
      Instant authenticatedAt,
      Instant expiresAt,
      @Nullable String refreshToken) {}

  /**
   * What a refresh has shown.
   *
   * @param cause for a refusal, what the provider does to the clinician; otherwise the failure
   * @param nextRefreshToken null unless the provider redeemed the refresh token
   * @param isTokenUnused whether the request cannot have used up the refresh token
   * @param retryDelay null unless the provider limits the rate
   */
  record Recheck(
      Verdict verdict,
      String cause,
      @Nullable String nextRefreshToken,
      boolean isTokenUnused,
      @Nullable Duration retryDelay) {
    enum Verdict {
      ACCEPTED,
      REFUSED,
      UNKNOWN
    }

    static Recheck ofFailure(String cause, boolean isTokenUnused) {
      return new Recheck(Verdict.UNKNOWN, cause, null, isTokenUnused, null);
    }
  }

  private record Discovery(OIDCProviderMetadata metadata, IDTokenValidator validator) {}

  private final Path settingsFile;
  private final InstantSource clock;
  private final OidcSettings settings;
  private final ClientID clientId;
  private final SSLContext tls;
  private final ProviderTransport transport;

  /** A failure is not cached. Concurrent first requests do not wait for each other's timeouts. */
  private volatile @Nullable Discovery discovery;

  public IdentityProvider(Path settingsFile, InstantSource clock) throws IOException {
    this.clock = clock;
    this.settingsFile = settingsFile;
    settings = OidcSettings.read(settingsFile);
    clientId = new ClientID(settings.clientId());
    tls =
        createTlsContext(
            settings.caFile() == null
                ? null
                : settingsFile.resolveSibling(settings.caFile()).toFile());
    transport = new ProviderTransport(tls);
    var _ = readClientSecret();
  }

  /**
   * Returns the start of a code flow. The browser appends its redirect URI, state, nonce and
   * challenge.
   */
  public String getAuthorizationUrl(boolean isForTablet) {
    URI endpoint = getDiscovery().metadata().getAuthorizationEndpointURI();
    return new AuthorizationRequest.Builder(ResponseType.CODE, clientId)
        .endpointURI(endpoint)
        .scope(Scope.parse(isForTablet ? settings.tabletScope() : settings.scope()))
        .build()
        .toURI()
        .toString();
  }

  /** Returns the page that ends a browser's session at the provider, if it has one. */
  public Optional<String> findLogoutUrl() {
    return Optional.ofNullable(getDiscovery().metadata().getEndSessionEndpointURI())
        .map(endpoint ->
            new LogoutRequest(endpoint, null, null, clientId, null, null, null).toURI().toString());
  }

  public Identity redeemCode(String code, String redirectUri, String codeVerifier, String nonce) {
    AuthorizationGrant grant;
    Nonce expectedNonce;
    try {
      grant =
          new AuthorizationCodeGrant(
              new AuthorizationCode(code), URI.create(redirectUri), new CodeVerifier(codeVerifier));
      expectedNonce = new Nonce(nonce);
    } catch (IllegalArgumentException e) {
      throw Problem.INVALID_REQUEST.toException(
          "code, redirectUri, codeVerifier or nonce is invalid: " + e.getMessage());
    }
    try {
      OIDCTokens tokens = requireTokens(sendGrant(grant, null, TIMEOUT));
      IDTokenClaimsSet claims =
          validateIdToken(Objects.requireNonNullElse(tokens.getIDTokenString(), ""), expectedNonce);
      return createIdentity(claims, tokens.getRefreshToken());
    } catch (IOException | ParseException e) {
      throw toUnavailableProblem(e);
    }
  }

  public Identity redeemRefreshToken(String refreshToken) {
    try {
      return identifyUser(requireTokens(sendRefresh(refreshToken, settings.scope(), TIMEOUT)));
    } catch (IOException | ParseException e) {
      throw toUnavailableProblem(e);
    }
  }

  Duration getRecheckInterval() {
    return Duration.ofSeconds(settings.recheckSeconds());
  }

  Recheck recheckClinician(String username, String refreshToken) {
    OIDCTokens tokens;
    try {
      HTTPResponse response = sendRefresh(refreshToken, settings.tabletScope(), RECHECK_TIMEOUT);
      if (!response.indicatesSuccess()) {
        return classifyError(response);
      }
      tokens = OIDCTokenResponse.parse(response).getOIDCTokens();
    } catch (IOException | ParseException e) {
      return Recheck.ofFailure(
          e.toString(), e instanceof IOException failure && ProviderTransport.wasNotSent(failure));
    } catch (ProblemException e) {
      // The discovery failed, which precedes the request.
      return Recheck.ofFailure(e.toString(), /* isTokenUnused= */ true);
    }
    // The new refresh token must be stored whatever the verification gives.
    String nextToken =
        tokens.getRefreshToken() == null ? refreshToken : tokens.getRefreshToken().getValue();
    try {
      Identity identity = identifyUser(tokens);
      boolean isRenamed = !identity.person().username().equals(username);
      return !isRenamed && identity.roles().contains(CLINICIAN_ROLE)
          ? new Recheck(Recheck.Verdict.ACCEPTED, "", nextToken, false, null)
          : new Recheck(
              Recheck.Verdict.REFUSED,
              isRenamed ? "has renamed" : "refuses",
              nextToken,
              false,
              null);
    } catch (IOException | ParseException | ProblemException e) {
      return new Recheck(Recheck.Verdict.UNKNOWN, e.toString(), nextToken, false, null);
    }
  }

  private static Recheck classifyError(HTTPResponse response) {
    int status = response.getStatusCode();
    ErrorObject error = ErrorObject.parse(response);
    String cause = "status " + status + " and error " + error.getCode();
    if (status == 429) {
      Integer seconds =
          Ints.tryParse(Objects.requireNonNullElse(response.getHeaderValue("Retry-After"), ""));
      Duration delay =
          Duration.ofSeconds(
              Math.clamp(seconds == null ? DEFAULT_RETRY_SECONDS : seconds, 1, MAX_RETRY_SECONDS));
      return new Recheck(Recheck.Verdict.UNKNOWN, cause, null, true, delay);
    }
    if (status / 100 == 4 && OAuth2Error.INVALID_GRANT.equals(error)) {
      return new Recheck(Recheck.Verdict.REFUSED, "refuses", null, true, null);
    }
    // A proxy's status 5xx, like server_error, can follow the rotation of the refresh token.
    return Recheck.ofFailure(
        cause,
        OAuth2Error.TEMPORARILY_UNAVAILABLE.equals(error)
            || (status / 100 == 4 && !OAuth2Error.SERVER_ERROR.equals(error)));
  }

  /**
   * Verifies a token that the caller presents. Any of its audiences may have received it, and
   * access tokens have the same signature, so only an ID token for this client alone is accepted.
   */
  public Identity verifyIdToken(String idToken) {
    IDTokenClaimsSet claims = validateIdToken(idToken, null);
    if (claims.getAudience().size() != 1) {
      throw createTokenProblem("its aud names more than " + clientId);
    }
    if (Stream.of("typ", "token_use")
            .map(claims::getClaim)
            .anyMatch(type -> type != null && !Ascii.equalsIgnoreCase(type.toString(), "id"))
        || FOREIGN_CLAIMS.stream().anyMatch(name -> claims.getClaim(name) != null)) {
      throw createTokenProblem("it is an access token or another type of token");
    }
    return createIdentity(claims, null);
  }

  private IDTokenClaimsSet validateIdToken(String idToken, @Nullable Nonce nonce) {
    IDTokenClaimsSet claims;
    try {
      claims = getDiscovery().validator().validate(SignedJWT.parse(idToken), nonce);
    } catch (KeySourceException e) {
      throw toUnavailableProblem(e);
    } catch (java.text.ParseException | BadJOSEException | JOSEException e) {
      throw createTokenProblem(e.getMessage());
    }
    Instant now = clock.instant();
    if (now.isAfter(claims.getExpirationTime().toInstant().plus(MAX_CLOCK_SKEW))
        || now.isBefore(claims.getIssueTime().toInstant().minus(MAX_CLOCK_SKEW))) {
      throw createTokenProblem("the cluster's time " + now + " is not between its iat and exp");
    }
    for (String name : CLIENT_CLAIMS) {
      if (claims.getClaim(name) != null && !clientId.getValue().equals(claims.getClaim(name))) {
        throw createTokenProblem("its " + name + " is not " + clientId);
      }
    }
    return claims;
  }

  private static ProblemException createTokenProblem(@Nullable String cause) {
    return Problem.UNAUTHENTICATED.toException("The ID token is not valid: " + cause);
  }

  /**
   * The reply to a refresh need not have an ID token. The UserInfo endpoint then has the claims.
   */
  private Identity identifyUser(OIDCTokens tokens) throws IOException, ParseException {
    if (tokens.getIDTokenString() != null) {
      return createIdentity(
          validateIdToken(tokens.getIDTokenString(), null), tokens.getRefreshToken());
    }
    URI endpoint = getDiscovery().metadata().getUserInfoEndpointURI();
    if (endpoint == null) {
      throw new IOException("its refresh has no ID token, and it has no userinfo_endpoint");
    }
    HTTPResponse response =
        transport.sendRequest(
            new UserInfoRequest(endpoint, tokens.getAccessToken()).toHTTPRequest(), TIMEOUT);
    response.ensureStatusCode(200);
    var claims = new ClaimsSet(response.getBodyAsJSONObject());
    if (claims.getClaim(settings.groupsClaim()) == null || claims.getStringClaim("sub") == null) {
      throw new IOException("its UserInfo lacks sub or " + settings.groupsClaim());
    }
    return createIdentity(claims, tokens.getRefreshToken());
  }

  private Identity createIdentity(ClaimsSet claims, @Nullable RefreshToken refreshToken) {
    String username = claims.getStringClaim(settings.usernameClaim());
    if (username == null) {
      throw Problem.UNAUTHENTICATED.toException(
          "The ID token has no claim " + settings.usernameClaim());
    }
    Object groups = claims.getClaim(settings.groupsClaim());
    if (groups == null
        && (claims.getClaim("hasgroups") != null
            || (claims.getClaim("_claim_names") instanceof Map<?, ?> names
                && names.containsKey(settings.groupsClaim())))) {
      throw Problem.FORBIDDEN.toException(
          "The ID token omits the claim %s, because %s is in too many groups (overage); set groupsClaim to a claim of application roles"
              .formatted(settings.groupsClaim(), username));
    }
    return new Identity(
        new Person(settings.issuer().toString(), claims.getStringClaim("sub"), username),
        settings.listRoles(
            groups instanceof List<?> list ? list : Collections.singletonList(groups)),
        getTime(claims, "auth_time", Instant.EPOCH),
        getTime(claims, "exp", Instant.MAX),
        refreshToken == null ? null : refreshToken.getValue());
  }

  private static Instant getTime(ClaimsSet claims, String name, Instant defaultTime) {
    return claims.getDateClaim(name) == null ? defaultTime : claims.getDateClaim(name).toInstant();
  }

  private static OIDCTokens requireTokens(HTTPResponse response) throws ParseException {
    response.ensureStatusCode(200, 400, 401, 403);
    TokenResponse parsed = OIDCTokenResponseParser.parse(response);
    if (parsed instanceof OIDCTokenResponse success) {
      return success.getOIDCTokens();
    }
    throw Problem.UNAUTHENTICATED.toException(
        "The identity provider refused the sign-in: "
            + parsed.toErrorResponse().getErrorObject().getCode());
  }

  /**
   * Some providers return an ID token only if the refresh names its scope. That must not exceed the
   * sign-in's, which is the default and may predate a change of {@code scope}.
   */
  private HTTPResponse sendRefresh(String refreshToken, String scope, Duration timeout)
      throws IOException {
    var grant = new RefreshTokenGrant(new RefreshToken(refreshToken));
    HTTPResponse response = sendGrant(grant, Scope.parse(scope), timeout);
    return !response.indicatesSuccess()
            && OAuth2Error.INVALID_SCOPE.equals(ErrorObject.parse(response))
        ? sendGrant(grant, null, timeout)
        : response;
  }

  private HTTPResponse sendGrant(AuthorizationGrant grant, @Nullable Scope scope, Duration timeout)
      throws IOException {
    URI endpoint = getDiscovery().metadata().getTokenEndpointURI();
    return transport.sendRequest(
        readClientSecret()
            .map(secret ->
                new TokenRequest.Builder(endpoint, new ClientSecretBasic(clientId, secret), grant))
            .orElseGet(() -> new TokenRequest.Builder(endpoint, clientId, grant))
            .scope(scope)
            .build()
            .toHTTPRequest(),
        timeout);
  }

  /** Reads it for each request, so that a rotation needs no restart. */
  private Optional<Secret> readClientSecret() throws IOException {
    String name = settings.clientSecretFile();
    return name == null
        ? Optional.empty()
        : Optional.of(new Secret(SecretFiles.readSecret(settingsFile.resolveSibling(name))));
  }

  private Discovery getDiscovery() {
    Discovery known = discovery;
    if (known == null) {
      known = fetchDiscovery();
      discovery = known;
    }
    return known;
  }

  private Discovery fetchDiscovery() {
    var issuer = new Issuer(settings.issuer());
    int timeoutMillis = (int) TIMEOUT.toMillis();
    var retriever =
        new DefaultResourceRetriever(
            timeoutMillis,
            timeoutMillis,
            ProviderTransport.MAX_DOCUMENT_BYTES,
            true,
            tls.getSocketFactory());
    try {
      var metadata =
          OIDCProviderMetadata.parse(
              retriever.retrieveResource(OIDCProviderMetadata.resolveURL(issuer)).getContent());
      if (!issuer.equals(metadata.getIssuer())) {
        throw new IOException("its issuer is " + metadata.getIssuer() + ", not " + issuer);
      }
      JWKSource<SecurityContext> keys =
          JWKSourceBuilder.create(metadata.getJWKSetURI().toURL(), retriever)
              .refreshAheadCache(false)
              .rateLimited(MIN_KEY_FETCH_INTERVAL_MILLIS)
              .build();
      // The family has only asymmetric algorithms.
      var selector = new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys);
      var validator = new IDTokenValidator(issuer, clientId, selector, null);
      // It compares with this node's clock, and validateIdToken with the cluster's.
      validator.setMaxClockSkew(Integer.MAX_VALUE);
      return new Discovery(metadata, validator);
    } catch (IOException | GeneralException e) {
      throw toUnavailableProblem(e);
    }
  }

  /** Without a {@code caFile}, it trusts the JDK's authorities. */
  private static SSLContext createTlsContext(@Nullable File caFile) throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(caFile).build();
    return context.context();
  }

  private static ProblemException toUnavailableProblem(Exception cause) {
    return Problem.PROVIDER_UNAVAILABLE.toException(
        "The identity provider is not available: "
            + Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }
}
