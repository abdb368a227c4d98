package com.cireda.ledger.client.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;

/** The cluster's public signing keys (RFC 7517). */
public record KeySet(List<Key> keys) {
  /** An Ed25519 public key; {@code x} is its base64url encoding. */
  public record Key(String kid, String x) {}

  /** Ignores keys of another type or without an id, as RFC 7517 asks. */
  public static KeySet readJwkSet(JsonNode jwkSet) {
    return new KeySet(
        jwkSet
            .required("keys")
            .valueStream()
            .filter(key -> key.path("crv").asText().equals("Ed25519"))
            .filter(key -> key.hasNonNull("kid") && key.hasNonNull("x"))
            .map(key -> new Key(key.get("kid").asText(), key.get("x").asText()))
            .toList());
  }

  public Optional<Key> findKey(String kid) {
    return keys.stream().filter(key -> key.kid().equals(kid)).findFirst();
  }
}
