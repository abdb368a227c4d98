package com.cireda.ledger.simulator.checker.model;

import com.cireda.ledger.simulator.checker.rules.Truth;
import org.jspecify.annotations.Nullable;

/**
 * An unbroken series of versions that only add one device's confirmations.
 *
 * @param deviceId null if the history does not show whether there is such a series
 * @param firstVersion the version before its first confirmation
 */
record Continuation(@Nullable String deviceId, VersionRange firstVersion) {
  static final Continuation UNKNOWN =
      new Continuation(null, new VersionRange(0, VersionRange.UNBOUNDED));

  /**
   * Returns {@code previous} if {@code deviceId} extends it, or else a series from {@code version}.
   */
  static Continuation extendSeries(
      @Nullable Continuation previous, String deviceId, VersionRange version) {
    if (UNKNOWN.equals(previous)) {
      return new Continuation(deviceId, new VersionRange(0, version.max()));
    }
    return previous != null && deviceId.equals(previous.deviceId)
        ? previous
        : new Continuation(deviceId, version);
  }

  /** Whether {@code series} lets {@code deviceId} decide the earlier {@code version}. */
  static Truth coversVersion(@Nullable Continuation series, String deviceId, int version) {
    if (series == null
        || version < series.firstVersion.min()
        || (series.deviceId != null && !series.deviceId.equals(deviceId))) {
      return Truth.FALSE;
    }
    return version >= series.firstVersion.max() ? Truth.TRUE : Truth.UNKNOWN;
  }
}
