package com.cireda.ledger.server.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.access.SignInCode;
import com.cireda.ledger.service.transaction.Principal;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Issues and verifies bearer tokens of the form {@code KIND.ID.GENERATION.MAC}. A token is a pure
 * function of its principal, which makes registration idempotent and verification free of I/O.
 */
public final class Tokens {
  private static final String SCHEME = "Bearer ";
  private static final String TOKEN_PURPOSE = "token";
  private static final String CODE_PURPOSE = "signInCode";
  private static final String UPLOAD_PURPOSE = "uploadGrant";
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  private final ClusterSecret secret;
  private final byte[] adminToken;
  private final InstantSource clock;

  public Tokens(ClusterSecret secret, String adminToken, InstantSource clock) {
    this.clock = clock;
    this.secret = secret;
    this.adminToken = adminToken.getBytes(UTF_8);
  }

  public String issueToken(Principal principal) {
    return appendMac(TOKEN_PURPOSE, formatPrincipal(principal));
  }

  /** Returns a token that also ends at {@code expiresAt}, by the cluster's clock. */
  public String issueSessionToken(Principal user, Instant expiresAt) {
    return appendMac(TOKEN_PURPOSE, formatPrincipal(user) + "." + expiresAt.getEpochSecond());
  }

  /** Returns the right to upload the sealed actions of {@code device}. It is no bearer token. */
  public String issueUploadGrant(Principal device) {
    return appendMac(UPLOAD_PURPOSE, formatPrincipal(device).replaceFirst("device", "upload"));
  }

  /** Throws a 401 problem unless {@link #issueUploadGrant} returned {@code text}. */
  public Principal verifyUploadGrant(String text) {
    List<String> claims = verifyClaims(UPLOAD_PURPOSE, text, "uploadGrant");
    return parsePrincipal(List.of("device", claims.get(1), claims.get(2)));
  }

  /** Returns {@code KIND.ID.GENERATION.TIME.MAC}, which reveals nothing about the token's MAC. */
  public String formatSignInCode(SignInCode code) {
    return appendMac(CODE_PURPOSE, formatPrincipal(code.principal()) + "." + code.issuedAt());
  }

  /** Throws a 401 problem unless {@link #formatSignInCode} returned {@code text}. */
  public SignInCode verifySignInCode(String text) {
    List<String> claims = verifyClaims(CODE_PURPOSE, text, "sign-in code");
    return new SignInCode(parsePrincipal(claims), Long.parseLong(claims.getLast()));
  }

  /**
   * Returns the kind, id and generation that an {@code Authorization} header proves, or throws a
   * 401 problem. Whether that generation is still current is for the catalog to say.
   */
  public Principal verifyToken(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw Problem.UNAUTHENTICATED.toException("The Authorization header must be 'Bearer TOKEN'");
    }
    String token = authorization.substring(SCHEME.length()).strip();
    if (MessageDigest.isEqual(token.getBytes(UTF_8), adminToken)) {
      return Principal.ROOT;
    }
    List<String> claims = verifyClaims(TOKEN_PURPOSE, token, "bearer token");
    if (claims.size() > 3 && Long.parseLong(claims.get(3)) <= clock.instant().getEpochSecond()) {
      throw Problem.UNAUTHENTICATED.toException("The session has expired");
    }
    return parsePrincipal(claims);
  }

  private static String formatPrincipal(Principal principal) {
    return String.join(
        ".",
        principal.kind().name().toLowerCase(Locale.ROOT),
        ENCODER.encodeToString(principal.id().getBytes(UTF_8)),
        Integer.toString(principal.generation()));
  }

  private static Principal parsePrincipal(List<String> claims) {
    return new Principal(
        Credential.Kind.valueOf(claims.get(0).toUpperCase(Locale.ROOT)),
        new String(Base64.getUrlDecoder().decode(claims.get(1)), UTF_8),
        Integer.parseInt(claims.get(2)));
  }

  private List<String> verifyClaims(String purpose, String text, String description) {
    String claims = text.substring(0, Math.max(0, text.lastIndexOf('.')));
    if (!MessageDigest.isEqual(text.getBytes(UTF_8), appendMac(purpose, claims).getBytes(UTF_8))) {
      throw Problem.UNAUTHENTICATED.toException(
          "The " + description + " was not issued by this cluster");
    }
    return List.of(claims.split("\\.", -1));
  }

  private String appendMac(String purpose, String claims) {
    return claims + "." + ENCODER.encodeToString(secret.deriveBytes(purpose, claims));
  }
}
