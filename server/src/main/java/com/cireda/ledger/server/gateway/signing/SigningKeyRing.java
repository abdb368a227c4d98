package com.cireda.ledger.server.gateway.signing;

import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Derives the signing key of each generation, identically on every node. */
public final class SigningKeyRing {
  private final ClusterSecret secret;
  private final Map<Integer, SigningKey> keysByGeneration = new ConcurrentHashMap<>();

  public SigningKeyRing(ClusterSecret secret) {
    this.secret = secret;
  }

  public SigningKey getKey(int generation) {
    return keysByGeneration.computeIfAbsent(
        generation,
        _ -> new SigningKey(secret.deriveBytes("signing-key", Integer.toString(generation))));
  }
}
