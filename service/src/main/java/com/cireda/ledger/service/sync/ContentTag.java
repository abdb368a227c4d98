package com.cireda.ledger.service.sync;

import java.util.concurrent.TimeUnit;

/**
 * The 64 bits that a device echoes to offer a package for renewal. They let a gateway that knows
 * nothing of the package decide whether the catalog or the time has changed it.
 *
 * <p>The high bits are the seconds from the package's issue until time alone may change its chart,
 * rounded down and limited to 12 days. The others are those of {@link PackageInputs#computeDigest}.
 */
public final class ContentTag {
  private static final int DIGEST_BITS = 44;
  private static final long DIGEST_MASK = (1L << DIGEST_BITS) - 1;
  private static final long MAX_LIFETIME_SECONDS = -1L >>> DIGEST_BITS;

  private ContentTag() {}

  /** {@code expiresAt} is {@link Long#MAX_VALUE} if time alone changes nothing. */
  public static long encodeTag(long inputsDigest, long issuedAt, long expiresAt) {
    long lifetimeSeconds =
        Math.clamp(TimeUnit.MICROSECONDS.toSeconds(expiresAt - issuedAt), 0, MAX_LIFETIME_SECONDS);
    return (lifetimeSeconds << DIGEST_BITS) | (inputsDigest & DIGEST_MASK);
  }

  public static boolean hasDigest(long tag, long inputsDigest) {
    return ((tag ^ inputsDigest) & DIGEST_MASK) == 0;
  }

  /** Returns the first system time at which the package must not be renewed. */
  static long decodeDeadline(long tag, long issuedAt) {
    return issuedAt + TimeUnit.SECONDS.toMicros(tag >>> DIGEST_BITS);
  }
}
