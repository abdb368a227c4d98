package com.cireda.ledger.server.gateway.signing;

import com.cireda.ledger.model.SigningKeys;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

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

  /** Includes the next key, so that a tablet already holds it when a rotation starts using it. */
  public List<SigningKey> listPublishedKeys(SigningKeys generations) {
    return IntStream.rangeClosed(generations.getRevokeBefore(), generations.getGeneration() + 1)
        .mapToObj(this::getKey)
        .toList();
  }
}
