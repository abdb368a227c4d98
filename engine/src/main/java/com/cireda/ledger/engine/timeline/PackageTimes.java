package com.cireda.ledger.engine.timeline;

import java.util.HexFormat;

/** The system time with which a package id starts. */
public final class PackageTimes {
  /** The number of its hex digits. */
  public static final int TIME_LENGTH = 14;

  private PackageTimes() {}

  /** Returns zero if {@code packageId} is malformed. */
  public static long parseIssueTime(String packageId) {
    if (packageId.length() <= TIME_LENGTH) {
      return 0;
    }
    try {
      return HexFormat.fromHexDigitsToLong(packageId, 0, TIME_LENGTH);
    } catch (IllegalArgumentException e) {
      return 0;
    }
  }
}
