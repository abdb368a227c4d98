package com.cireda.ledger.server.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.server.gateway.problem.Problem;
import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The keys with which tablets seal what a clinician leaves behind. They derive from a value in the
 * catalog, so that they survive any restore. Uploading also needs {@code adminToken}, so a backup
 * grants no access.
 */
public final class StorageKeys {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private final ClusterSecret secret;
  private final ClusterSecret adminSecret;

  public StorageKeys(String storageSecret, String adminToken) {
    adminSecret = new ClusterSecret(adminToken);
    secret = new ClusterSecret(storageSecret);
  }

  public byte[] deriveStorageKey(String clinicianId) {
    return secret.deriveBytes("storageKey", clinicianId);
  }

  /** Returns the proof that a tablet was once signed in as {@code deviceId}. */
  public byte[] deriveRelayGrant(String deviceId) {
    return Bytes.concat(
        secret.deriveBytes("relayGrant", deviceId),
        adminSecret.deriveBytes("relayGrant", deviceId));
  }

  /**
   * Reading the cursor needs only the first half, so a restore under any admin token is noticed.
   */
  public void checkRelayGrant(String deviceId, byte[] grant, boolean hasActions) {
    byte[] expected = deriveRelayGrant(deviceId);
    int length = hasActions ? expected.length : expected.length / 2;
    if (!MessageDigest.isEqual(Arrays.copyOf(grant, length), Arrays.copyOf(expected, length))) {
      throw Problem.FORBIDDEN.toException("relayGrant was not issued for originDeviceId");
    }
  }

  /** Returns the plaintext, unless another key or another {@code deviceId} sealed it. */
  public Optional<byte[]> unsealAction(String deviceId, String clinicianId, byte[] sealed) {
    if (sealed.length < NONCE_BYTES + TAG_BYTES) {
      return Optional.empty();
    }
    try {
      Cipher cipher = Cipher.getInstance("ChaCha20-Poly1305");
      cipher.init(
          Cipher.DECRYPT_MODE,
          new SecretKeySpec(deriveStorageKey(clinicianId), "ChaCha20"),
          new IvParameterSpec(sealed, 0, NONCE_BYTES));
      cipher.updateAAD(("action:" + deviceId).getBytes(UTF_8));
      return Optional.of(cipher.doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES));
    } catch (AEADBadTagException _) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
