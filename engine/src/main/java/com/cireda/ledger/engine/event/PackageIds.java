package com.cireda.ledger.engine.event;

import static com.cireda.ledger.engine.timeline.PackageTimes.TIME_LENGTH;

import com.cireda.ledger.engine.timeline.PackageTimes;
import com.cireda.ledger.model.MemberEvent;
import java.util.HexFormat;

/** A package id is its system time in hex and its number within the sync, so it locates itself. */
public final class PackageIds {
  private PackageIds() {}

  static String format(long systemTime, int number) {
    return HexFormat.of().toHexDigits(systemTime, TIME_LENGTH) + '-' + number;
  }

  /** Returns the system time in {@code packageId}, or zero when it is malformed. */
  public static long parseSystemTime(String packageId) {
    return PackageTimes.parseIssueTime(packageId);
  }

  /**
   * Returns the number in {@code packageId}, or -1 unless {@link #format} could have written it.
   */
  public static int parseNumber(String packageId) {
    int digitCount = packageId.length() - TIME_LENGTH - 1;
    if (digitCount < 1
        || packageId.charAt(TIME_LENGTH) != '-'
        || (digitCount > 1 && packageId.charAt(TIME_LENGTH + 1) == '0')) {
      return -1;
    }
    for (int index = 0; index < TIME_LENGTH; index++) {
      char digit = packageId.charAt(index);
      if (!isDigit(digit) && (digit < 'a' || digit > 'f')) {
        return -1;
      }
    }
    long number = 0;
    for (int index = TIME_LENGTH + 1; index < packageId.length(); index++) {
      number = 10 * number + packageId.charAt(index) - '0';
      if (!isDigit(packageId.charAt(index)) || number > Integer.MAX_VALUE) {
        return -1;
      }
    }
    return (int) number;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  /** Returns whether {@code event} records the issue of {@code packageId} to {@code deviceId}. */
  public static boolean isIssued(MemberEvent event, String packageId, String deviceId) {
    return event.hasIssuedPackage()
        && event.getIssuedPackage().getPackageId().equals(packageId)
        && event.getDeviceId().equals(deviceId);
  }
}
