package com.cireda.ledger.service.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * The storage secret of a cluster that an earlier release created. A restore of that release's
 * backup must compute it again, or the actions that tablets have sealed since would be lost.
 */
public final class UpgradedStorageSecret {
  /** Slows an exhaustive search of the 64-bit input. */
  private static final int ITERATION_COUNT = 600_000;

  private static final int SECRET_BITS = 256;

  private UpgradedStorageSecret() {}

  /**
   * Derives it from {@code firstFingerprint}, that of the cluster's first {@code clusterSecret},
   * which is in a backup of 0.3.0 and in no reply.
   */
  public static String deriveSecret(long firstFingerprint) {
    var input =
        new PBEKeySpec(
            Long.toString(firstFingerprint).toCharArray(),
            "storageSecret".getBytes(UTF_8),
            ITERATION_COUNT,
            SECRET_BITS);
    try {
      var factory = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256");
      return HexFormat.of().formatHex(factory.generateSecret(input).getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
