package com.cireda.ledger.core.view;

import com.cireda.ledger.core.model.PackageRecord;
import java.util.concurrent.TimeUnit;

/**
 * The content of a package, the same whenever it is read.
 *
 * @param clinicianId empty in a package of engine version 1, which was signed without it
 */
public record PackageView(
    PackageRecord issued, String deviceId, String clinicianId, Advice advice) {
  /** A tablet's 72 offline hours and a day of slack. */
  private static final long VALIDITY_MICROS = TimeUnit.HOURS.toMicros(96);

  public long getSystemTime() {
    return advice.freshness().systemTime();
  }

  public long getExpiresAt() {
    return getSystemTime() + VALIDITY_MICROS;
  }
}
