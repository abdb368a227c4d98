package com.cireda.ledger.server.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.server.gateway.problem.Problem;
import com.google.common.primitives.Bytes;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;

/**
 * The keys with which tablets seal their data. They derive from a value in the catalog, so that
 * they survive any restore. Uploading also needs {@code adminToken}, so a backup grants no access.
 */
public final class StorageKeys {
  private static final int PUBLIC_KEY_BYTES = 32;
  private static final byte[] PSK_ID = "author".getBytes(UTF_8);

  private final ClusterSecret secret;
  private final ClusterSecret adminSecret;
  private final AsymmetricCipherKeyPair keyPair;

  public StorageKeys(String storageSecret, String adminToken) {
    adminSecret = new ClusterSecret(adminToken);
    secret = new ClusterSecret(storageSecret);
    keyPair = createSuite(HPKE.mode_base).deriveKeyPair(secret.deriveBytes("sealingKey", ""));
  }

  /** Returns the X25519 public key to which tablets seal their actions. */
  public byte[] getSealingKey() {
    return createSuite(HPKE.mode_base).serializePublicKey(keyPair.getPublic());
  }

  /** Returns the pre-shared key that proves who sealed an action. It decrypts nothing. */
  public byte[] deriveAuthorKey(String clinicianId) {
    return secret.deriveBytes("authorKey", clinicianId);
  }

  public byte[] deriveStorageKey(String storageKeyId) {
    return secret.deriveBytes("storageKey", storageKeyId);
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

  /**
   * Returns the plaintext, unless it was sealed to another key, or by another device or clinician.
   * An empty {@code clinicianId} selects the mode without an author.
   */
  public Optional<byte[]> unsealAction(String deviceId, String clinicianId, byte[] sealed) {
    return unsealValue("action:" + deviceId, clinicianId, sealed);
  }

  /** As {@link #unsealAction}, for the list of a locked tablet's packages. */
  public Optional<byte[]> unsealPackages(String deviceId, String clinicianId, byte[] sealed) {
    return unsealValue("packages:" + deviceId, clinicianId, sealed);
  }

  private Optional<byte[]> unsealValue(String info, String clinicianId, byte[] sealed) {
    boolean hasAuthor = !clinicianId.isEmpty();
    try {
      return Optional.of(
          createSuite(hasAuthor ? HPKE.mode_psk : HPKE.mode_base)
              .open(
                  Arrays.copyOf(sealed, PUBLIC_KEY_BYTES),
                  keyPair,
                  info.getBytes(UTF_8),
                  new byte[0],
                  Arrays.copyOfRange(sealed, PUBLIC_KEY_BYTES, sealed.length),
                  hasAuthor ? deriveAuthorKey(clinicianId) : null,
                  hasAuthor ? PSK_ID : null,
                  null));
    } catch (InvalidCipherTextException | IllegalArgumentException | IllegalStateException _) {
      return Optional.empty();
    }
  }

  private static HPKE createSuite(byte mode) {
    return new HPKE(
        mode, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_CHACHA20_POLY1305);
  }
}
