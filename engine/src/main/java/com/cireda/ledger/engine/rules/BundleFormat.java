package com.cireda.ledger.engine.rules;

/**
 * How a bundle reads facts. Format 1 matches codes literally, and entries that were logged under
 * such a bundle are still decided that way.
 *
 * @param orderExpiryDays the age at which an order without an end is no longer known to be current,
 *     or zero if there is none
 */
record BundleFormat(int version, int orderExpiryDays) {
  static final int LATEST_VERSION = 2;

  /** Whether codes and units are resolved, and records that are not understood are unknown. */
  boolean usesTerminology() {
    return version >= 2;
  }
}
