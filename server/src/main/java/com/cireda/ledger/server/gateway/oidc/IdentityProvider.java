package com.cireda.ledger.server.gateway.oidc;

import com.cireda.ledger.io.file.SecretFiles;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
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
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Redeems grants at the provider and verifies its ID tokens. Nothing contacts it before a sign-in.
 */
public final class IdentityProvider {
  public static final String CLINICIAN_ROLE = "clinician";

  private static final int TIMEOUT_MILLIS = 5000;

  /** Nobody waits for a recheck, and a lost reply can lose the refresh token. */
  private static final int RECHECK_TIMEOUT_MILLIS = 60_000;

  private static final int MAX_DOCUMENT_BYTES = 1 << 20;
  private static final int MIN_KEY_FETCH_INTERVAL_MILLIS = 1000;

  /**
   * A person whom the provider has authenticated.
   *
   * @param roles in order of precedence
   * @param authenticatedAt when the provider last asked for their credentials; the epoch if unknown
   */
  public record Identity(
      String subject,
      String username,
      List<String> roles,
      Instant authenticatedAt,
      Instant expiresAt,
      @Nullable String refreshToken) {}

  /** {@code nextRefreshToken} is null if the provider refused the refresh token. */
  record Recheck(@Nullable String nextRefreshToken, boolean isClinician) {}

  private record Discovery(OIDCProviderMetadata metadata, IDTokenValidator validator) {}

  private final Path settingsFile;
  private final OidcSettings settings;
  private final ClientID clientId;
  private final @Nullable SSLSocketFactory socketFactory;

  /** A failure is not cached. Concurrent first requests do not wait for each other's timeouts. */
  private volatile @Nullable Discovery discovery;

  public IdentityProvider(Path settingsFile) throws IOException {
    this.settingsFile = settingsFile;
    settings = OidcSettings.read(settingsFile);
    clientId = new ClientID(settings.clientId());
    socketFactory =
        settings.caFile() == null
            ? null
            : createSocketFactory(settingsFile.resolveSibling(settings.caFile()));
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
    return redeemGrant(grant, expectedNonce);
  }

  public Identity redeemRefreshToken(String refreshToken) {
    return redeemGrant(new RefreshTokenGrant(new RefreshToken(refreshToken)), null);
  }

  Duration getRecheckInterval() {
    return Duration.ofSeconds(settings.recheckSeconds());
  }

  /** Throws unless the provider has either accepted or refused {@code refreshToken}. */
  Recheck recheckClinician(String username, String refreshToken) {
    TokenResponse response =
        sendGrant(new RefreshTokenGrant(new RefreshToken(refreshToken)), RECHECK_TIMEOUT_MILLIS);
    if (!response.indicatesSuccess()
        && OAuth2Error.INVALID_GRANT.equals(response.toErrorResponse().getErrorObject())) {
      return new Recheck(null, /* isClinician= */ false);
    }
    OIDCTokens tokens = requireTokens(response);
    // Both tokens are optional in the response to a refresh.
    Identity identity =
        tokens.getIDTokenString() == null ? null : verifyIdToken(tokens.getIDTokenString());
    return new Recheck(
        tokens.getRefreshToken() == null ? refreshToken : tokens.getRefreshToken().getValue(),
        identity == null
            || (identity.username().equals(username) && identity.roles().contains(CLINICIAN_ROLE)));
  }

  public Identity verifyIdToken(String idToken) {
    return verifyIdToken(idToken, null, null);
  }

  private Identity verifyIdToken(
      String idToken, @Nullable Nonce nonce, @Nullable RefreshToken refreshToken) {
    IDTokenClaimsSet claims;
    try {
      claims = getDiscovery().validator().validate(SignedJWT.parse(idToken), nonce);
    } catch (KeySourceException e) {
      throw toUnavailableProblem(e);
    } catch (java.text.ParseException | BadJOSEException | JOSEException e) {
      throw Problem.UNAUTHENTICATED.toException("The ID token is not valid: " + e.getMessage());
    }
    String username = claims.getStringClaim(settings.usernameClaim());
    if (username == null) {
      throw Problem.UNAUTHENTICATED.toException(
          "The ID token has no claim " + settings.usernameClaim());
    }
    Object groups = claims.getClaim(settings.groupsClaim());
    return new Identity(
        claims.getSubject().getValue(),
        username,
        settings.listRoles(
            groups instanceof List<?> list ? list : Collections.singletonList(groups)),
        claims.getAuthenticationTime() == null
            ? Instant.EPOCH
            : claims.getAuthenticationTime().toInstant(),
        claims.getExpirationTime().toInstant(),
        refreshToken == null ? null : refreshToken.getValue());
  }

  private Identity redeemGrant(AuthorizationGrant grant, @Nullable Nonce nonce) {
    OIDCTokens tokens = requireTokens(sendGrant(grant, TIMEOUT_MILLIS));
    return verifyIdToken(
        Objects.requireNonNullElse(tokens.getIDTokenString(), ""), nonce, tokens.getRefreshToken());
  }

  private static OIDCTokens requireTokens(TokenResponse response) {
    if (response instanceof OIDCTokenResponse success) {
      return success.getOIDCTokens();
    }
    throw Problem.UNAUTHENTICATED.toException(
        "The identity provider refused the sign-in: "
            + response.toErrorResponse().getErrorObject().getCode());
  }

  private TokenResponse sendGrant(AuthorizationGrant grant, int readTimeoutMillis) {
    URI endpoint = getDiscovery().metadata().getTokenEndpointURI();
    try {
      HTTPRequest request =
          readClientSecret()
              .map(secret ->
                  new TokenRequest.Builder(
                      endpoint, new ClientSecretBasic(clientId, secret), grant))
              .orElseGet(() -> new TokenRequest.Builder(endpoint, clientId, grant))
              .build()
              .toHTTPRequest();
      request.setConnectTimeout(TIMEOUT_MILLIS);
      request.setReadTimeout(readTimeoutMillis);
      request.setSSLSocketFactory(socketFactory);
      HTTPResponse response = request.send();
      response.ensureStatusCode(200, 400, 401, 403);
      return OIDCTokenResponseParser.parse(response);
    } catch (IOException | ParseException e) {
      throw toUnavailableProblem(e);
    }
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
    var retriever =
        new DefaultResourceRetriever(
            TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_DOCUMENT_BYTES, true, socketFactory);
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
      return new Discovery(metadata, new IDTokenValidator(issuer, clientId, selector, null));
    } catch (IOException | GeneralException e) {
      throw toUnavailableProblem(e);
    }
  }

  private static SSLSocketFactory createSocketFactory(Path caFile) throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(caFile.toFile())
                .build();
    return context.context().getSocketFactory();
  }

  private static ProblemException toUnavailableProblem(Exception cause) {
    return Problem.PROVIDER_UNAVAILABLE.toException(
        "The identity provider is not available: " + cause.getMessage());
  }
}
