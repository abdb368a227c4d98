package com.cireda.ledger.server.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.server.gateway.problem.Problem;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Issues and verifies bearer tokens of the form {@code KIND.ID.GENERATION.MAC}. A token is a pure
 * function of its principal, which makes registration idempotent and verification free of I/O.
 */
public final class Tokens {
  private static final String SCHEME = "Bearer ";
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  private final ClusterSecret secret;
  private final byte[] adminToken;

  public Tokens(ClusterSecret secret, String adminToken) {
    this.secret = secret;
    this.adminToken = adminToken.getBytes(UTF_8);
  }

  public String issueToken(Principal principal) {
    return appendMac(
        String.join(
            ".",
            principal.kind().name().toLowerCase(Locale.ROOT),
            ENCODER.encodeToString(principal.id().getBytes(UTF_8)),
            Integer.toString(principal.generation())));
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
    byte[] presented = token.getBytes(UTF_8);
    if (MessageDigest.isEqual(presented, adminToken)) {
      return Principal.ROOT;
    }
    String claims = token.substring(0, Math.max(0, token.lastIndexOf('.')));
    if (!MessageDigest.isEqual(presented, appendMac(claims).getBytes(UTF_8))) {
      throw Problem.UNAUTHENTICATED.toException("The bearer token was not issued by this cluster");
    }
    String[] parts = claims.split("\\.", -1);
    return new Principal(
        Credential.Kind.valueOf(parts[0].toUpperCase(Locale.ROOT)),
        new String(Base64.getUrlDecoder().decode(parts[1]), UTF_8),
        Integer.parseInt(parts[2]));
  }

  private String appendMac(String claims) {
    return claims + "." + ENCODER.encodeToString(secret.deriveBytes("token", claims));
  }
}
