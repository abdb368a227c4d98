package com.cireda.ledger.server.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;

/** Derives values from the secret that all nodes share, so that no key is stored in the log. */
public final class ClusterSecret {
  private final HashFunction hmac;

  public ClusterSecret(String secret) {
    hmac = Hashing.hmacSha256(secret.getBytes(UTF_8));
  }

  /** Identifies the secret without revealing it. */
  public long computeFingerprint() {
    return Longs.fromByteArray(deriveBytes("fingerprint", ""));
  }

  /** Returns 32 bytes. Values of different {@code purpose}s are independent of each other. */
  public byte[] deriveBytes(String purpose, String input) {
    return hmac.hashString(purpose + '\0' + input, UTF_8).asBytes();
  }
}
