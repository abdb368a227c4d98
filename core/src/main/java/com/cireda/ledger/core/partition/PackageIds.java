package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.MemberEvent;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import java.util.HexFormat;

/** A package id is its system time in hex and its number within the sync, so it locates itself. */
public final class PackageIds {
  private static final int TIME_LENGTH = 14;
  private static final CharMatcher LOWER_HEX =
      CharMatcher.inRange('0', '9').or(CharMatcher.inRange('a', 'f'));

  private PackageIds() {}

  static String format(long systemTime, int number) {
    return HexFormat.of().toHexDigits(systemTime, TIME_LENGTH) + '-' + number;
  }

  /** Returns the system time in {@code packageId}, or zero when it is malformed. */
  public static long parseSystemTime(String packageId) {
    if (packageId.length() <= TIME_LENGTH) {
      return 0;
    }
    try {
      return HexFormat.fromHexDigitsToLong(packageId, 0, TIME_LENGTH);
    } catch (IllegalArgumentException e) {
      return 0;
    }
  }

  /**
   * Returns the number in {@code packageId}, or -1 unless {@link #format} could have written it.
   */
  static int parseNumber(String packageId) {
    if (!packageId.startsWith("-", TIME_LENGTH)
        || !LOWER_HEX.matchesAllOf(packageId.substring(0, TIME_LENGTH))) {
      return -1;
    }
    String digits = packageId.substring(TIME_LENGTH + 1);
    Integer number = Ints.tryParse(digits);
    return number != null && number >= 0 && number.toString().equals(digits) ? number : -1;
  }

  /** Returns whether {@code event} records the issue of {@code packageId} to {@code deviceId}. */
  public static boolean isIssued(MemberEvent event, String packageId, String deviceId) {
    return event.hasIssuedPackage()
        && event.getIssuedPackage().getPackageId().equals(packageId)
        && event.getDeviceId().equals(deviceId);
  }
}
